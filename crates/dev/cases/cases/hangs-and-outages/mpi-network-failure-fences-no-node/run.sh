#!/bin/bash
# A worker whose link to MPI's network fails must be replaced. CONTROL=1 also fails its link to the agents' network. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
