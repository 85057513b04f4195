#!/bin/bash
# The mount of the leader, which runs no ranks, hangs. Its agent must exit after the job. CONTROL=1 omits the fault. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" -DSTEP_COUNT=150 "$case_directory/../../membership/first-of-two-seeds-down-refuses-job/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
