#!/bin/bash
# A link outage of 1 s while --mpi-launcher starts must not stall the recovery. CONTROL=1 omits it. Needs root.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
