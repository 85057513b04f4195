#!/bin/bash
# On a FUSE file system that implements flock itself, the program locks a file, and reopens that descriptor without a lock.
# Another process must then get the lock. CONTROL=1 unlocks it first. Needs the permission to mount.
# shellcheck disable=SC1091,SC2154,SC2034
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/lock_mount.sh"
cd launch || exit 2
close_gate 10
start_job --ranks 1 --checkpoint-interval never --failure-timeout 10s -- "$model" "${CONTROL:+unlock}"
wait_until grep -q reopened ../stderr
variant="status of the other flock"
other_status=1
for _ in $(seq 100); do flock --nonblock lock true && other_status=0 && break; sleep 0.1; done
open_gates
wait "$launcher_pid" || exit 2
check_value "$other_status" 0
[ "$failure_count" = 0 ]
