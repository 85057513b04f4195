#!/bin/bash
# The program writes 50 batches of 40 files, and an archiver moves each published batch to another file system before the next.
# The launch directory has 1,500 inodes, and the job must succeed, as under mpiexec. With CONTROL=1, the program itself
# removes each batch. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
phase_count=50
cd "$work_directory"
mkdir launch archive
mount -t tmpfs -o nr_inodes=1500 tmpfs launch || exit 2
trap 'umount --lazy "$work_directory/launch"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd launch
mkdir output

timeout -k 5 110 "$respare" run --ranks 1 --checkpoint-interval 100ms --unrecoverable-timeout 5s -- \
    "$model" "$work_directory/gate" "$phase_count" 40 "${CONTROL:-0}" < /dev/null 2> ../stderr &
launcher_pid=$!
is_published_or_ended() { [ -e "$1" ] || ! kill -0 "$launcher_pid" 2> /dev/null; }
for phase in $(seq "$phase_count"); do
    printf x >> ../gate
    wait_until is_published_or_ended "done-$phase"
    [ -e "done-$phase" ] || break
    marker_count=$(find .respare -path '*/identities/*' 2> /dev/null | wc -l)
    [ -n "${CONTROL:-}" ] || mv "output/$phase"-* ../archive
done
status=0
wait "$launcher_pid" || status=$?
actual="status=$status batch_count=$(find . -maxdepth 1 -name 'done-*' | wc -l)"
expected="status=0 batch_count=$phase_count"
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { echo "identity markers: ${marker_count:-0}"; tail -n 1 ../stderr; exit 1; }
