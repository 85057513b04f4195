#!/bin/bash
# With regions, a wrapper runs the model in a node-local directory and copies that to the launch directory afterwards.
# The node of the writing rank dies in the last output interval. CONTROL=1 kills no node. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
