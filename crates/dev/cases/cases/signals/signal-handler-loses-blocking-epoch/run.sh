#!/bin/bash
# No fault. Both ranks get SIGUSR1 directly while a blocking epoch is encoded, and the handler sets a flag in a registered region.
# The program must stop in order, and write its restart. CONTROL=1 uses background mode. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
