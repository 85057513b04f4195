#!/bin/bash
# The write-back of a shared mapping fails once with EDQUOT, and msync returns that error. The job must roll back, whether or not
# the program checks it. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.mpich -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
[ -z "${CONTROL:-}" ] || export FAULT_COUNT=0

for variant in ignored checked unmapped; do
    directory=$work_directory/$variant
    mkdir "$directory"
    echo old > "$directory/result"
    FAULT_PATTERN='^(model|kernel) write .*/files/result$' FAULT_ERRNO=122 FAULT_TRACE=$directory.trace run_on_fault_mount "$directory" \
        "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 4s -- "$model" "$variant"
    [ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
    actual="status=$job_status result=$(cat "$directory/result")"
    echo "$variant: expected status=0 result=new, got $actual"
    [ "$actual" = "status=0 result=new" ] || failure_count=1
done
exit "$failure_count"
