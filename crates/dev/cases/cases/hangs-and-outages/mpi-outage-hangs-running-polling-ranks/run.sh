#!/bin/bash
# The switch of MPI's network stops forwarding for about 18 s, until the keepalive of MPICH's receiver ends its connection, which loses
# a message. The ranks of an unmodified program poll with MPI_Test, and must be rolled back. With CONTROL=1 they call MPI_Wait. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 "$case_directory/model.c" -o "$work_directory/polling_model"
source "$common_directory/outage_job.sh"
