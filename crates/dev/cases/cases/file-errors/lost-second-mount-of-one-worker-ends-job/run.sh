#!/bin/bash
# RESTART links to a second shared file system, which one worker's host loses. That worker must be replaced.
# CONTROL=1 omits the fault. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
