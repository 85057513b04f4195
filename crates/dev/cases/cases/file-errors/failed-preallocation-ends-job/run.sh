#!/bin/bash
# The disk has 512 KiB left, and the program preallocates an output of 4 MiB. The job must wait until the user frees space, and
# then succeed. With CONTROL=1 the program only writes that file. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
launch_directory=$work_directory/launch event_log=$work_directory/events.jsonl
mkdir "$launch_directory"
mount -t tmpfs -o size=16M tmpfs "$launch_directory" || exit 2
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory"

close_gate 0
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 10m --events "$event_log" \
    -- "$model" "$([ -n "${CONTROL:-}" ] || echo preallocate)" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until has_event_count "$event_log" epoch_saved 1
cat /dev/zero > filler 2> /dev/null || truncate --size -512K filler
open_gates
wait_until grep -qs '"outage_detected"\|"recovery_started"\|"job_finished"' "$event_log"
rm filler
status=0
wait "$launcher_pid" || status=$?
actual="status=$status length=$(stat -c %s result || true)"
echo "expected status=0 length=4194304, got $actual"
[ "$actual" = "status=0 length=4194304" ] || { tail -n 4 ../stderr; exit 1; }
