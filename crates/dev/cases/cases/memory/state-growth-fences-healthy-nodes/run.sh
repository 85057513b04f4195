#!/bin/bash
# An incompressible state grows to 60% of --node-memory. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
for spare_memory in 60MiB 120MiB; do
    unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" $spare_memory
done
