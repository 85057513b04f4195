#!/bin/bash
# An open input changes after the saved epoch, so a restore would fail. All ranks then wait in MPI for longer than the timeout of a
# hang, until a sleeping thread sends. The job must not roll back. CONTROL=1 keeps the input, and allows the rollback. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -pthread "$case_directory/model.c" -o "$work_directory/waiting_model"
export OMPI_MCA_mpi_yield_when_idle=1
source "$common_directory/outage_job.sh"
