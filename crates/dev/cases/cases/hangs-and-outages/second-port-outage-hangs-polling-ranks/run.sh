#!/bin/bash
# The ports of MPI's network go down twice within one checkpoint interval, each time until MPICH has lost a message. The ranks of an
# unmodified program poll with MPI_Test, and must be rolled back both times. With CONTROL=1 an epoch is saved in between. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 "$case_directory/model.c" -o "$work_directory/polling_model"
source "$common_directory/outage_job.sh"
