#!/bin/bash
# A packed copy of the state does not fit --node-memory, but one without its unwritten pages does. A rank's are overwritten
# before it is killed. Then a spare, and then a parity node, replaces a worker. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
