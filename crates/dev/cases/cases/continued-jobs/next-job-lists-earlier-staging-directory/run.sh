#!/bin/bash
# `RESTART` links to a second file system. A job that has written there is interrupted. The next job lists that directory, and
# must see the entries that it sees under mpiexec. With CONTROL=1 the first job succeeds. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/shell_commands.c" -o "$model"
scratch_directory=$work_directory/scratch
mkdir "$scratch_directory" "$work_directory/launch"
mount -t tmpfs -o size=16M,uid=65534,mode=1777 tmpfs "$scratch_directory" || exit 2
trap 'umount --lazy "$scratch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$work_directory/launch"
mkdir "$scratch_directory/RESTART"
ln -s "$scratch_directory/RESTART" RESTART

# The program repeats its second command, with steps in between, until the file `stop` exists.
timeout --foreground -k 5 60 "$respare" run --ranks 1 --checkpoint-interval 300ms \
    -- "$model" 'echo state > RESTART/restart.1' 'test -e ../stop' < /dev/null 2> ../stderr &
wait_until test -s RESTART/restart.1
if [ -n "${CONTROL:-}" ]; then touch ../stop; else kill -HUP $!; fi
wait $! || true

status=0
entries=$(timeout -k 5 60 "$respare" run --ranks 1 -- "$model" 'ls -A RESTART/' < /dev/null 2> ../stderr) || status=$?
actual="status=$status entries=$(xargs <<< "$entries")"
echo "expected status=0 entries=restart.1, got $actual"
[ "$actual" = "status=0 entries=restart.1" ]
