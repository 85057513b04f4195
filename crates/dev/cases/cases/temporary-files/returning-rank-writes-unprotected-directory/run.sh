#!/bin/bash
# A paused rank continues after its successor has started, before its own agent does. CONTROL=1 kills it instead. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -pthread -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
