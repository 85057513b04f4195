#!/bin/bash
# The shared file system is unmounted lazily during the rank's last file call, and is then mounted again. The job must not
# succeed with a result that lacks the rank's own file. CONTROL=1 leaves it mounted. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cd "$work_directory"
export FAULT_TRIGGERS=$work_directory/triggers
mkdir backing export launch triggers
./fault_file_system backing export &
server_pid=$!
trap 'umount --lazy launch export || true; kill $server_pid 2> /dev/null || true; wait; rm -rf "$work_directory"' EXIT
wait_until mountpoint -q export
mount --bind export launch

mkfifo stdin
(cd launch && exec timeout -k 5 60 "$respare" run --ranks 1 --checkpoint-interval 10m -- "$model") < stdin > stdout 2> stderr &
launcher_pid=$!
exec {stdin_descriptor}> stdin
wait_until grep -qs 'before the read' stderr
# This holds the agent inside the call, after its check of the mount.
printf ' getattr .*/files/forcing$' > triggers/block-all
echo >&"$stdin_descriptor"
wait_until test -e triggers/blocked
[ -n "${CONTROL:-}" ] || umount --lazy launch
rm triggers/block-all
has_read_or_rolled_back() { grep -qs 'after the read\|unmounted' stderr; }
wait_until has_read_or_rolled_back
[ -n "${CONTROL:-}" ] || mount --bind export launch
exec {stdin_descriptor}>&-
status=0
wait "$launcher_pid" || status=$?
echo "expected status=0 forcing=7, got status=$status $(cat stdout)"
[ "status=$status $(cat stdout)" = "status=0 forcing=7" ] || { tail -n 4 stderr; exit 1; }
