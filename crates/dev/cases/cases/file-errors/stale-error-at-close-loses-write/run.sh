#!/bin/bash
# A write to an output fails with ESTALE, which only its close reports. No process has removed the file.
# The job must roll back. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
FAULT_ERRNO=116 DEFER_WRITE_ERRORS=1 check_fault close '^dd write .*/files/result$' 'echo right | dd of=result'
[ "$failure_count" = 0 ]
