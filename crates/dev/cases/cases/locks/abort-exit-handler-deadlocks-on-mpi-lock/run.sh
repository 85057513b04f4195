#!/bin/bash
# With MPICH, an exit handler that MPI_Abort runs joins a thread that calls MPI. CONTROL=1 omits the handler.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" -lpthread || exit 2
cd "$work_directory" || exit 2
command=("$model" ${CONTROL:+no-handler})
status=0
timeout 20 mpiexec.mpich -n 2 "${command[@]}" < /dev/null &> /dev/null || status=$?
[[ $status != 0 && $status != 124 ]] || exit 2
status=0
actual=$(timeout --signal=INT --kill-after=5 45 "$respare" run --ranks 2 --parity 1 --spares 0 -- "${command[@]}" \
    < /dev/null 2> stderr) || status=$?
echo "expected status=7 stdout=invalid input; got status=$status stdout=$actual"
[[ $status = 7 && $actual = "invalid input" ]]
