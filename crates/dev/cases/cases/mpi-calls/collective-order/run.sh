#!/bin/bash
# MPICH 5.0 changes the summation order of MPI_Allreduce from a communicator's fifth call on.
# MPI_PREFIX is an installation of MPICH 5, such as conda-forge's.
. "$(dirname "$0")/../../common/common.sh"
MPI_PREFIX=${MPI_PREFIX:-${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/mpich5}
MPICH_CC=cc MPICC=$MPI_PREFIX/bin/mpicc compile_c -Wl,-rpath,"$MPI_PREFIX/lib"
compare_runs allreduce --separate-output --timeout 30 --ranks 4 --job-option=--ranks-per-node=4 --reference no-epochs --command "$model"
exit $((failure_count > 0))
