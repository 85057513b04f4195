#!/bin/bash
# The creation of an output fails once, with EDQUOT or EIO. The job must roll back and write the file, as it does if a write
# or a mkdir fails. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
[ -n "${CONTROL:-}" ] || export FAULT_PATTERN='^model create .*/result$'
declare -A error_numbers=([EIO]=5 [EDQUOT]=122)

for variant in ignore-EDQUOT exit-EDQUOT ignore-EIO; do
    export FAULT_ERRNO=${error_numbers[${variant#*-}]}
    directory=$work_directory/$variant
    mkdir "$directory"
    run_on_fault_mount "$directory" "$respare" run --ranks 1 --failure-timeout 10s -- "$model" "${variant%-*}"
    actual="status=$job_status result=$(cat "$directory/result" 2> /dev/null || echo absent)"
    echo "$variant: expected status=0 result=complete, got $actual"
    [ "$actual" = "status=0 result=complete" ] || failure_count=1
done
exit "$failure_count"
