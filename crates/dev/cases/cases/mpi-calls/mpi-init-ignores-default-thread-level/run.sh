#!/bin/bash
# MPI_Init takes its thread level from the library's default, which a documented variable changes. The program prints
# the result of MPI_Query_thread. CONTROL=1 passes the level to MPI_Init_thread.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
options=(--kill-steps '' --command "$model")
OMPI_MPI_THREAD_LEVEL=3 compare_with_mpi openmpi openmpi "${options[@]}" 3
MPIR_CVAR_DEFAULT_THREAD_LEVEL=MPI_THREAD_MULTIPLE compare_with_mpi mpich mpich "${options[@]}" 3
[ "$failure_count" = 0 ] || { echo "MPI_Init has provided another thread level than under mpiexec"; exit 1; }
