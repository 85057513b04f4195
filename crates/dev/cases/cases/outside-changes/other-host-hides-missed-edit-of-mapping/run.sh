#!/bin/bash
# A shared mapping misses the user's edit, and a rank on another host then reads that file. The job must roll back. Each host has
# its own PID namespace, except with CONTROL=1. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../other-process-hides-missed-edit-of-mapping/model.c" -o "$model"
source "$common_directory/outage_job.sh"
