#!/bin/bash
# A job that loses an MPI connection during a cut must roll back. CONTROL=1 loses it between cuts. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
# The cut can end before the firewall rule applies, so there are two attempts.
for attempt_index in 0 1; do
    unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$attempt_index"
done
