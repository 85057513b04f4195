#!/bin/bash
# A job with regions that loses an MPI connection must roll back. CONTROL=1 uses images. Needs root.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/check.py" "$build_directory" "$work_directory"
