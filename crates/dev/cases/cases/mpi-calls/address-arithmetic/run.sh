#!/bin/bash
# Found with MPICH's test suite: MPI_Aint_add and MPI_Aint_diff are functions in MPICH.
. "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c -w
compare_runs mpich --separate-output --timeout 30 --mpi mpich --command "$model"
compile_c -w
compare_runs open-mpi --separate-output --timeout 30 --command "$model"
exit "$((failure_count > 0))"
