#!/bin/bash
# Between epochs, the agent of a worker wakes at most 4 times per second, and still notices a rank that stops or
# slows down. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O2 -I"$common_directory" "$case_directory/model.c" -o "$model"
pids=()
for fault in stop slowdown; do
    unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$fault" &
    pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || failure_count=$((failure_count + 1)); done
[ "$failure_count" = 0 ]
