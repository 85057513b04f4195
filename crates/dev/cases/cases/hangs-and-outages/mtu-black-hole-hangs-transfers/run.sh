#!/bin/bash
# A link that drops only large packets must end with its node replaced. In one job it is the link of the spare that takes
# over from a killed worker, and in the other that of a worker. CONTROL=1 leaves the links intact. Needs root.
source "$(dirname "$0")/../../common/common.sh"
cc -O2 -I"$include_directory" "$common_directory/growing_state.c" -o "$model" "${link_options[@]}"
pids=()
for role in spare worker; do
    unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$role" &
    pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || failure_count=$((failure_count + 1)); done
[ "$failure_count" = 0 ]
