#!/bin/bash
# The state has grown, and all workers lose their free memory while a blocking epoch is encoded. A commit would leave no
# worker able to copy its state. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
