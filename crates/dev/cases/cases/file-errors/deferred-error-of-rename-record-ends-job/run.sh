#!/bin/bash
# The agent's write of a directory rename's record fails with EDQUOT, which only its close reports.
# The job must roll back. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
FAULT_ERRNO=122 DEFER_WRITE_ERRORS=1 check_fault rename '^output write .*/renames/entry-' 'mkdir old; mv old new; ls; echo right > result'
[ "$failure_count" = 0 ]
