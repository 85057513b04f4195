#!/bin/bash
# With regions, a step overwrites a short temporary file without truncating it, and copies it to the output. The worker dies
# between two such steps. The output must be that of a run without a failure. CONTROL=1 kills no node. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
