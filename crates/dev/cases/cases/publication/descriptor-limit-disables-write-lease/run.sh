#!/bin/bash
# A rank has no free descriptor, and appends to an open file in an unprotected directory. Its agent is stopped, and the node is
# replaced. The rank must not append beside its successor. CONTROL=1 leaves 16 descriptors free. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
