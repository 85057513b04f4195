#!/bin/bash
# A Fortran program creates an info object before MPI_Init, as MPI 4 allows, and uses it afterwards.
# CONTROL=1 creates it after MPI_Init.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
for mpi in openmpi5 mpich5; do
    prefix=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/$mpi
    OMPI_FC=gfortran MPICH_FC=gfortran "$prefix/bin/mpif90" -w "-Wl,-rpath,$prefix/lib" "$case_directory/model.f90" -o "$model" || exit 2
    compare_runs "$mpi" --mpi "$mpi" --kill-steps '' --command "$model" ${CONTROL:+late}
done
[ "$failure_count" = 0 ] || { echo "an info object from before MPI_Init is invalid"; exit 1; }
