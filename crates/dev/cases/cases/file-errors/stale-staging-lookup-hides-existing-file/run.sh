#!/bin/bash
# Only the agent's calls on one working copy fail with ESTALE. The job must roll back, and must not tell the program that its file
# is absent. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
export FAULT_ERRNO=116 FAULT_COUNT=40
source "$common_directory/single_fault.sh"
check_fault lookup '^output getattr .*/generation-0/files/restart$' 'echo 1 > restart; [ -e restart ] && echo right > result'
[ "$failure_count" = 0 ]
