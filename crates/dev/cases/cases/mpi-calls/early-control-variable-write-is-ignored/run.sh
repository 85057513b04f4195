#!/bin/bash
# The program selects the algorithm of MPI_Allreduce with MPI_T_cvar_write before MPI_Init. The job must give the bits
# of mpiexec, or end with status 2. CONTROL=1 selects the same algorithm in the environment.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
[ -z "${CONTROL:-}" ] || export MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM=ring
export MPIR_CVAR_DEVICE_COLLECTIVES=none
compare_with_mpi mpich5 mpich5 --ranks 4 --job-option=--ranks-per-node=4 --kill-steps '' --accept-refusal --command "$model"
[ "$failure_count" = 0 ] || { echo "MPI_T_cvar_write before MPI_Init has had no effect"; exit 1; }
