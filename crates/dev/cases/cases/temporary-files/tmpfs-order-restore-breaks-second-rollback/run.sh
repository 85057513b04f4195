#!/bin/bash
# A wrapper prepares a run directory with two subdirectories on a node-local tmpfs, and copies it to the launch directory
# afterwards. Its input is a link, a copy, or takes 60% of the tmpfs.
# Two workers die, one after the other. CONTROL=1 kills only one. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
for variant in link copy large; do
    count_failure unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" $variant
done
exit $((failure_count > 0))
