#!/bin/bash
# With MPICH 5, MPI_Op_create ends the job in Fortran code that dlopen loads after MPI_Init, also if it is not the
# first call. CONTROL=1 loads that code before MPI_Init.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
prefix=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/mpich5
options=(-I"$prefix/include" -L"$prefix/lib" "-Wl,-rpath,$prefix/lib")
cd "$work_directory" || exit 2
gcc "$case_directory/main.c" -o "$model" "${options[@]}" -lmpi -ldl || exit 2
gfortran -shared -fPIC "$case_directory/solver.f90" -o solver.so "${options[@]}" -lmpifort -lmpi || exit 2
command=("$model" "$work_directory/solver.so" ${CONTROL:+early})
expected=$(timeout 60 "$prefix/bin/mpiexec" -n 2 "${command[@]}" < /dev/null) || exit 2
status=0
actual=$(timeout 60 "$respare" run --ranks 2 -- "${command[@]}" < /dev/null 2> stderr) || status=$?
if [ "$status" != 0 ] || [ "$actual" != "$expected" ]; then
    echo "WRONG user operation: status=$status stdout='$actual', expected status=0 stdout='$expected'"
    tail -n 1 stderr
    exit 1
fi
