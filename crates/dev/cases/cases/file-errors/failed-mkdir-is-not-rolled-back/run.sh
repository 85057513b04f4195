#!/bin/bash
# The program's own call on a working copy fails once with EIO, after the agent has served it. The job must roll back.
# CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
check_fault mkdir '^mkdir mkdir .*/entry$' 'mkdir entry; [ -d entry ] && echo right > result'
check_fault symlink '^ln symlink .*/entry$' 'ln -s target entry; [ -L entry ] && echo right > result'
check_fault stat '^stat getattr .*/files/entry$' 'touch entry; stat entry && echo right > result'
FAULT_INDEX=3 check_fault fstat '^cp getattr .*/files/result$' 'echo right > entry; cp entry result'
[ "$failure_count" = 0 ]
