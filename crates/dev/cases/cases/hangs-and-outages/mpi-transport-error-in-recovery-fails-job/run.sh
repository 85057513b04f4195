#!/bin/bash
# A link outage of 1 s during a recovery must not end the job. CONTROL=1 omits the outage. Needs root.
source "$(dirname "$0")/../../common/common.sh"
for library in openmpi mpich; do
    "mpicc.$library" -O1 -I"$common_directory" "$case_directory/model.c" -o "$model-$library"
    count_failure unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$library"
done
[ "$failure_count" = 0 ]
