#!/bin/bash
# Only agents are paused. Their rank must not run beside its successor, and must continue if it has none. Needs root.
source "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in image checkpoint regions; do
    unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$variant" || exit
done
