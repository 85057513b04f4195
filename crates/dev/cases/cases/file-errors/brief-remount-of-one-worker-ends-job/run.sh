#!/bin/bash
# One worker's shared file system is unmounted for 1.5 s. CONTROL=1 omits that fault. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$common_directory/rank_log_appender.c" -o "$model" || exit 2
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
