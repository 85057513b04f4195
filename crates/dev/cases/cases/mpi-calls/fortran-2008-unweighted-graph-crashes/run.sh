#!/bin/bash
# With MPICH 4, mpi_f08 passes a null pointer for MPI_UNWEIGHTED. No node is killed. CONTROL=1 passes weights.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
cd "$work_directory" || exit 2
# Without SIGSEGV handlers, a rank that faults in MPI exits without a delay of 10 s.
export UCX_HANDLE_ERRORS=none
mpif90.mpich -fno-backtrace "$case_directory/model.f90" -o "$model" || exit 2
command=("$model" ${CONTROL:+weighted})
expected=$(timeout 60 mpiexec.mpich -n 2 "${command[@]}" < /dev/null) || exit 2
status=0
actual=$(timeout 100 "$respare" run --ranks 2 -- "${command[@]}" < /dev/null 2> stderr) || status=$?
if [ "$status" != 0 ] || [ "$actual" != "$expected" ]; then
    echo "WRONG graph: status=$status stdout='$actual', expected status=0 stdout='$expected'"
    tail -n 1 stderr
    exit 1
fi
