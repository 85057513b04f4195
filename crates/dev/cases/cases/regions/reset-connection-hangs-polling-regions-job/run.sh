#!/bin/bash
# A firewall resets one MPI connection, and MPICH loses a message without an error. The ranks have regions, and poll with MPI_Test.
# The job must roll back. With CONTROL=1 they call MPI_Wait. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$include_directory" "$case_directory/model.c" -o "$work_directory/polling_model" "${link_options[@]}"
source "$common_directory/outage_job.sh"
