#!/bin/bash
# The job's stdout goes to a file in the launch directory, as a batch job's does. That disk is full until the job waits for
# space, and the user then frees some. The job must succeed with all of its stdout. With CONTROL=1 that file is on another disk.
# Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
launch_directory=$work_directory/launch event_log=$work_directory/events.jsonl
mkdir "$launch_directory"
mount -t tmpfs -o size=8M tmpfs "$launch_directory" || exit 2
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory"
stdout_path=${CONTROL:+../}job.log

# In step 41 the merged stdout needs its second page, and in step 82 each rank's log does.
export GATE_FILE_20=$work_directory/gate-20 GATE_FILE_60=$work_directory/gate-60 GATE_FILE_120=$work_directory/gate-120
touch "$GATE_FILE_20" "$GATE_FILE_60" "$GATE_FILE_120"
timeout -k 5 90 "$respare" run --ranks 2 --checkpoint-interval 300ms --events "$event_log" \
    -- "$model" < /dev/null > "$stdout_path" 2> ../stderr &
launcher_pid=$!

# An epoch frees the blocks of its predecessor's files, so the filler has to keep growing.
fill_disk_and_check() { cat /dev/zero >> filler 2> /dev/null || "$@"; }
has_waited() { has_event_count "$event_log" outage_detected 1; }
has_logged_step_or_waited() { grep -qs 'step 55 ' .respare/*/stdout/rank-1.log || has_waited; }

wait_until grep -qs 'rank 1 step 15 ' "$stdout_path"
fill_disk_and_check true
rm "$GATE_FILE_20"
wait_until fill_disk_and_check has_logged_step_or_waited
rm "$GATE_FILE_60"
wait_until fill_disk_and_check has_waited
rm filler "$GATE_FILE_120"
status=0
wait "$launcher_pid" || status=$?

actual="status=$status line_count=$(wc -l < "$stdout_path")"
echo "expected status=0 line_count=300, got $actual"
[ "$actual" = "status=0 line_count=300" ] || { tail -n 4 ../stderr; exit 1; }
