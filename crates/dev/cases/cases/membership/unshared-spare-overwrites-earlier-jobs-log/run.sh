#!/bin/bash
# Two successive jobs add to one --output-directory on hosts that share no file system, and rank 0's host fails in each.
# The spare's rank-0.log must then have the lines of both. CONTROL=1 leaves out the second failure. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
