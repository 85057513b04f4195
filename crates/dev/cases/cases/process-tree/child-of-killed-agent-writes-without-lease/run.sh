#!/bin/bash
# SIGKILL ends only a worker's agent. A background process of its wrapper must not append to an unprotected file beside its
# successor. CONTROL=1 stops the agent instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/argument_appender.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
