#!/bin/bash
# The power fails during a publication whose syncs are slow. Before any further command, the log must have the blocks that precede
# the last marker. Needs root, for a loop mount in a private mount namespace. CONTROL=1 only kills the job.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cc -shared -fPIC "$case_directory/delay_sync.c" -o "$work_directory/delay_sync.so"
unshare --mount python3 "$case_directory/check.py" "$respare" "$model" "$work_directory"
