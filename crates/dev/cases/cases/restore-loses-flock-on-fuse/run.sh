#!/bin/bash
# On a FUSE file system that implements flock itself, a rank holds a lock across a restore, which must still exclude another
# process. CONTROL=1 kills no rank. Needs the permission to mount.
# shellcheck disable=SC1091,SC2154,SC2034
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../flock-on-fuse-excludes-no-process/model.c" -o "$model"
source "$common_directory/lock_mount.sh"
cd launch || exit 2
close_gate 10
start_job --ranks 1 --checkpoint-interval 200ms --failure-timeout 10s -- "$model"
wait_until grep -q 'flock returned 0' ../stderr
wait_for_new_epochs 2
[ -n "${CONTROL:-}" ] || crash_first_rank
wait_for_new_epochs 2
variant="status of the other flock"
other_status=0
flock --nonblock lock true || other_status=$?
open_gates
wait "$launcher_pid" || exit 2
check_value "$other_status" 1
[ "$failure_count" = 0 ]
