#!/bin/bash
# A write to an output fails with ESTALE, and so does the fstatfs of its descriptor. The file system answers again directly afterwards,
# and no process has removed the file. The job must roll back. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
FAULT_ERRNO=116 FAULT_COUNT=${FAULT_COUNT:-100} check_fault stale-write '^dd (write|statfs) .*/generation-0/files/result$' 'echo right | dd of=result'
[ "$failure_count" = 0 ]
