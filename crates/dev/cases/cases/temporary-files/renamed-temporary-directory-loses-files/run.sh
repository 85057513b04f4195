#!/bin/bash
# An unmodified model renames a directory of 700 files in the node-local directory in which its wrapper runs it. One worker
# dies, and the wrapper later copies that directory to the launch directory. CONTROL=1 has 100 files. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
