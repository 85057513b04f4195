#!/bin/bash
# The hosts share no file system. The job has moved to new nodes, except for one spare that its dead seed knew. That seed restarts
# in a partition, and must not start the job again. CONTROL=1 omits the partition. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" -DSTEP_COUNT=20000 "$case_directory/../first-of-two-seeds-down-refuses-job/model.c" -o "$model"
source "$common_directory/outage_job.sh"
