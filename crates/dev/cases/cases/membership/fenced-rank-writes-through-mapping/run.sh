#!/bin/bash
# A worker's agent is paused. Its rank computes without MPI calls, and must not write to a mapped file of an unprotected directory
# beside its successor. CONTROL=1 adds an MPI call to each step. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
