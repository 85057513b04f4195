#!/bin/bash
# In the colon form, a program's position is its MPI_APPNUM, also with --mpi-launcher. CONTROL=1 omits that option.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
set -o pipefail
mpicc.openmpi -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
cd "$work_directory" || exit 2
command=(-n 1 "$model" ocean : -n 1 "$model" ice)
options=(--ranks 2)
[ -n "${CONTROL:-}" ] || options+=(--mpi-launcher "${mpiexec[*]} -n \$RESPARE_RANK_COUNT")
expected=$(timeout 60 "${mpiexec[@]}" "${command[@]}" < /dev/null | sort | xargs) || exit 2
actual=$(timeout 60 "$respare" run "${options[@]}" -- "${command[@]}" < /dev/null 2> stderr | sort | xargs) || exit 2
if [ "$actual" != "$expected" ]; then
    echo "WRONG components: $actual, expected $expected"
    exit 1
fi
