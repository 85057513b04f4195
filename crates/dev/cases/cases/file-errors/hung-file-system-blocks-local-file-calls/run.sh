#!/bin/bash
# The shared file system stops answering. A rank that only looks for a file on a local disk must compute on, as under mpiexec.
# With CONTROL=1 the rank uses no path. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
directory=$work_directory/shared event_log=$work_directory/events.jsonl
export FAULT_TRIGGERS=$work_directory/triggers
mkdir "$directory" "$FAULT_TRIGGERS"

count_steps() { grep -c 'step$' "$directory.stderr" || true; }

# Writes the number of steps that the rank makes while the file system blocks: at most 50, within 10 s.
observe_outage() {
    wait_until grep -qs 'step$' "$directory.stderr"
    # A rank that is in its cut when the file system blocks stays there.
    wait_until has_event_count "$event_log" epoch_saved 1
    printf . > "$FAULT_TRIGGERS/block-all"
    local first_count deadline=$((SECONDS + 10))
    first_count=$(count_steps)
    until [ $(($(count_steps) - first_count)) -ge 50 ] || [ $SECONDS -ge $deadline ]; do sleep 0.05; done
    echo $(($(count_steps) - first_count)) > "$work_directory/step_count"
    rm "$FAULT_TRIGGERS/block-all"
    kill -USR2 "$(get_rank_node "$event_log" 0 pid)"
}

observe_outage &
observer_pid=$!
run_on_fault_mount "$directory" "$respare" run --ranks 1 --checkpoint-interval 10m --events "$event_log" \
    -- "$model" "$([ -n "${CONTROL:-}" ] || echo "$work_directory/stop")"
wait "$observer_pid" || exit 2
[ "$job_status" = 0 ] || { echo "INVALID CASE: job_status=$job_status"; tail -n 4 "$directory.stderr"; exit 2; }
step_count=$(< "$work_directory/step_count")
echo "expected at least 50 steps during the outage, got $step_count"
[ "$step_count" -ge 50 ]
