#!/bin/bash
# Found with MPICH's test suite: MPI_Comm_create_group on a restored communicator.
. "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
for variant in world duplicate; do compare_runs mpich-$variant --separate-output --timeout 30 --ranks 3 --mpi mpich --command "$model" $variant; done
compile_c
compare_runs open-mpi --separate-output --timeout 30 --ranks 3 --command "$model" duplicate
exit "$((failure_count > 0))"
