#!/bin/bash
# A broken link between two workers must end with a node replaced. CONTROL=1 breaks a link to a parity node. Needs root.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
for variant in final periodic; do
    count_failure unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$variant"
done
[ "$failure_count" = 0 ]
