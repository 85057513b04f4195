#!/bin/bash
# The program holds its log open. The user runs `du` in the launch directory, and its lookup of the working copy fails once,
# with ESTALE. The job must publish the whole log. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
[ -n "${CONTROL:-}" ] || export FAULT_PATTERN='^du getattr .*/files/log$' FAULT_ERRNO=116
directory=$work_directory/launch event_log=$work_directory/events.jsonl
mkdir "$directory"

wait_for_epochs() { wait_until has_event_count "$event_log" epoch_started $(($(grep -c epoch_started "$event_log") + $1)); }

run_user_command() {
    wait_until test -s "$directory/log"
    wait_for_epochs 2
    du -s "$directory.mount" > /dev/null || true
    wait_for_epochs 3
    open_gates
}

close_gate 30
run_user_command &
user_pid=$!
run_on_fault_mount "$directory" "$respare" run --ranks 1 --failure-timeout 10s --checkpoint-interval 100ms --events "$event_log" -- "$model"
wait "$user_pid" || exit 2
actual="status=$job_status line_count=$(wc -l < "$directory/log")"
echo "expected status=0 line_count=60, got $actual"
grep -m 1 epoch_aborted "$event_log" || true
[ "$actual" = "status=0 line_count=60" ]
