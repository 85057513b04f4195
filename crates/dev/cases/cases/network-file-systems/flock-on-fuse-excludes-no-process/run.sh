#!/bin/bash
# On a FUSE file system that implements flock itself, the program's lock of an existing file must exclude another process, or
# the job must stop. CONTROL=1 runs the program under mpiexec. Needs the permission to mount.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/lock_mount.sh"
close_gate 10
launcher=("$respare" run --ranks 1 --failure-timeout 5s --)
[ -z "${CONTROL:-}" ] || launcher=("${mpiexec[@]}" -n 1)
(cd launch && exec timeout 100 "${launcher[@]}" "$model") < /dev/null &> log &
job_pid=$!
wait_until grep -q 'flock returned\|error' log
other_status=0
flock --nonblock launch/lock true || other_status=$?
open_gates
wait "$job_pid" || true
echo "$(grep -o 'flock returned.*' log); the other process's flock has status $other_status, expected 1"
[ "$other_status" = 1 ] || ! grep -q 'flock returned 0' log
