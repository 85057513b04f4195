#!/bin/bash
# The disk fills up while a saved epoch with a new restart is published, and the job is interrupted during that outage. The user
# frees space and runs the next command. That restart must then exist, at least among the unpublished files. With CONTROL=1 the
# job gets SIGKILL instead. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
launch_directory=$work_directory/launch event_log=$work_directory/events.jsonl
mkdir "$launch_directory"
mount -t tmpfs -o size=128M tmpfs "$launch_directory" || exit 2
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory"
# The rest suffices for the working copy and the sealed copy of `history`, but not for its publication.
head -c 64M /dev/zero > filler
echo header > history
echo step_0 > restart

close_gate 11
export GATE_FILE_31=$work_directory/last-gate
touch "$GATE_FILE_31"
"$respare" run --ranks 1 --checkpoint-interval 300ms --events "$event_log" -- "$model" 40 < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until has_event_count "$event_log" outage_detected 1
saved_step=$(sed -n '/epoch_saved/s/.*"step":\([0-9]*\).*/\1/p' "$event_log" | tail -n 1)
[ "$saved_step" -gt 10 ] || { echo "INVALID CASE: saved_step=$saved_step, expected more than 10"; exit 2; }
open_gates
has_truncated_restart() { [ -n "$(find .respare -path '*/files/restart' -size -64k)" ] || grep -qs 'finished step 30' ../stderr; }
wait_until has_truncated_restart

mapfile -t agent_pids < <(list_agent_pids "$event_log")
if [ -n "${CONTROL:-}" ]; then kill_together "${agent_pids[@]/#/-}" "$launcher_pid"; else kill -HUP "$launcher_pid"; fi
wait "$launcher_pid" 2> /dev/null || true
wait_until have_all_agents_exited "$event_log"
rm filler "$GATE_FILE_31"
timeout -k 5 60 "$respare" run --ranks 1 -- "$model" 0 < /dev/null 2>> ../stderr || exit 2

copy_count=$(grep -rlx step_10 . | wc -l)
echo "saved_step=$saved_step: expected the restart of step_10, got restart=$(head -n 1 restart) and $copy_count files with step_10"
[ "$copy_count" -gt 0 ]
