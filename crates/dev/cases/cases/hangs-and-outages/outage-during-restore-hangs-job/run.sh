#!/bin/bash
# Restored ranks initialize MPI while the interfaces of all hosts but one worker are down. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../mpi-network-failure-fences-no-node/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
