#!/bin/bash
# The state takes 60% of --node-memory. A spare and then a parity node replace a worker. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
