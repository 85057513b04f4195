#!/bin/bash
# Intel MPI selects its reductions by the processor's description, so all hosts of a job must pass the same one. Needs root.
source "$(dirname "$0")/../../common/common.sh"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
