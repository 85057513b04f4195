#!/bin/bash
# Needs root, for a loop mount in a private mount namespace. CONTROL=1 kills the job without the power loss.
# USE_MPIEXEC=1 applies the power loss to a plain run.
source "$(dirname "$0")/../../common/common.sh"
compile_c
for file_system in ext4 xfs; do
    count_failure timeout 55 unshare --mount python3 "$case_directory/check.py" "$respare" "$model" "$work_directory" "$file_system"
    rm -f "$work_directory/$file_system.image"
done
exit $((failure_count > 0))
