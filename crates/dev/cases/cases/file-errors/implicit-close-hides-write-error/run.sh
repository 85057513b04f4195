#!/bin/bash
# One write of output fails with EDQUOT, which the file system reports only at the close, as NFS and Lustre do. That close is
# the one of an exit or exec, of freopen or close_range, or the dup2 that ends a shell's redirection. The job must write the file again.
# With CONTROL=1 the program calls fclose instead. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
export FAULT_PATTERN='^(model|sh) write .*/result$' FAULT_ERRNO=122 DEFER_WRITE_ERRORS=1

for variant in $([ -n "${CONTROL:-}" ] && echo fclose || echo exit redirection unflushed _exit freopen close_range exec); do
    directory=$work_directory/$variant
    mkdir "$directory"
    run_on_fault_mount "$directory" "$respare" run --ranks 1 --failure-timeout 10s -- "$model" "$variant"
    actual="status=$job_status result=$(cat "$directory/result" || true)"
    echo "$variant: expected status=0 result=complete, got $actual"
    [ "$actual" = "status=0 result=complete" ] || failure_count=1
done
exit "$failure_count"
