#!/bin/bash
# With Intel MPI, Fortran's MPI_IN_PLACE is an ordinary buffer if C has called MPI_Init. No node is killed.
# CONTROL=1 calls MPI_Init from Fortran.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
export I_MPI_ROOT=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/intel
export PATH=$I_MPI_ROOT/bin:$PATH
cd "$work_directory" || exit 2
gfortran -I"$I_MPI_ROOT/include" "$case_directory/main.c" "$case_directory/solver.f90" -o "$model" \
    -L"$I_MPI_ROOT/lib" -Wl,--disable-new-dtags,-rpath,"$I_MPI_ROOT/lib" -lmpifort -lmpi || exit 2
command=("$model" ${CONTROL:+fortran})
expected=$(timeout 60 mpiexec -n 2 "${command[@]}" < /dev/null) || exit 2
[ "$expected" = total=3.0 ] || exit 2
actual=$(timeout 60 "$respare" run --ranks 2 -- "${command[@]}" < /dev/null) || exit 2
if [ "$actual" != "$expected" ]; then
    echo "WRONG in-place sum: $actual, expected $expected"
    exit 1
fi
