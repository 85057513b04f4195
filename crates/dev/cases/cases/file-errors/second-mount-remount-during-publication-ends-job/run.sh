#!/bin/bash
# The program's log links to a second shared file system, which the worker's host unmounts for 1.5 s while it publishes. The job
# must finish. CONTROL=1 omits the remount. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/rank_log_appender.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
