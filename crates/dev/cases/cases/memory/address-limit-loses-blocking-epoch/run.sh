#!/bin/bash
# The state grows beyond half of a hard `ulimit -v`, so that a rank, or the agent of two ranks, cannot map a copy of it. The job must pack
# its snapshots if that helps, and otherwise ask the program to stop. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
for variant in packed rank agent; do
    mkdir "$work_directory/$variant"
    count_failure unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory/$variant" "$model" "$variant"
done
[ "$failure_count" = 0 ]
