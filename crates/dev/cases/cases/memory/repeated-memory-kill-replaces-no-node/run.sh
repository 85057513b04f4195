#!/bin/bash
# The ranks of one host get SIGKILL at every start, and its /proc/vmstat counts that as an OOM kill. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" -DSTEP_COUNT=150 "$case_directory/../../membership/first-of-two-seeds-down-refuses-job/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
