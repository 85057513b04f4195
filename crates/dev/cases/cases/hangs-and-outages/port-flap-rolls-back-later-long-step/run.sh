#!/bin/bash
# The ports of MPI's network lose their link for 0.3 s, which TCP survives. The program makes 100 further steps, each with an
# allreduce. Rank 0 then works alone for 40 failure timeouts. The job must not roll back. CONTROL=1 omits the flap. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$work_directory/serial_model"
export OMPI_MCA_mpi_yield_when_idle=1
source "$common_directory/outage_job.sh"
