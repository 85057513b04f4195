#!/bin/bash
# Restarted seeds are cut off from a job that has replaced the voters they knew. They must not start it again. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" -DSTEP_COUNT=20000 "$case_directory/../first-of-two-seeds-down-refuses-job/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
