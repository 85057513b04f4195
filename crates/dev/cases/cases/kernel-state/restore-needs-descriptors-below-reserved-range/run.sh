#!/bin/bash
# Under a hard limit of 1,024 open files, MPI_Init of 32 MPICH ranks over TCP needs more descriptors than the reserved
# range has. The job must recover from a kill, with the program's own descriptors. CONTROL=1 sets a hard limit of 4,096.
source "$(dirname "$0")/../../common/common.sh"
hard_limit=1024
[ -z "${CONTROL:-}" ] || hard_limit=4096
export UCX_TLS=tcp,self
ulimit -Sn 1024 && ulimit -Hn $hard_limit || exit 2
# MPICH 4 can hang in MPI_Finalize over TCP under mpiexec.
compare_with_mpi tcp mpich --ranks 32 --job-option=--ranks-per-node=8 --reference no-epochs --failure-timeout 8s --timeout 200 \
    --kill-steps 5 --command "$model"
exit $((failure_count > 0))
