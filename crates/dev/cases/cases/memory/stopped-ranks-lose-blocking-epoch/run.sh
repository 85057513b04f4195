#!/bin/bash
# Both ranks get SIGSTOP while a blocking epoch is encoded, and SIGCONT once the job has reacted. No agent is paused, and nothing
# else fails. CONTROL=1 stops them at the same time in background mode.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
if [ -n "${CONTROL:-}" ]; then mode=background; else mode=blocking; fi
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
timeout 90 "$respare" run --ranks 2 --parity 1 --spares 1 --checkpoint-mode $mode --checkpoint-interval 500ms --failure-timeout 6s \
    --max-encoding-rate 4MB/s --events "$events" -- "$model" "$work_directory/release" > "$work_directory/stdout" 2> "$work_directory/stderr" &

# count_agent_bytes: the bytes that the job's agents have received over TCP.
count_agent_bytes() {
    ss --tcp --info --processes --no-header --oneline | grep -E "pid=($(list_agent_pids "$events" | paste -sd'|'))," |
        grep -oE 'bytes_received:[0-9]+' | awk -F: '{ sum += $2 } END { print sum + 0 }'
}
is_encoding() { (($(count_agent_bytes) > start_bytes + 2000000)); }
has_reacted() { grep -qE 'recovery_completed|job_finished' "$events" || has_event_count "$events" epoch_saved 3; }

wait_until has_event_count "$events" epoch_saved 1
start_bytes=$(count_agent_bytes)
wait_until is_encoding
rank_pids=$(sed -n '/rank_started/s/.*"pid":\([0-9]*\).*/\1/p' "$events")
read -ra rank_pid_list <<< "${rank_pids//$'\n'/ }"
kill -STOP "${rank_pid_list[@]}"
! has_event_count "$events" epoch_saved 2 || { echo "INVALID CASE: the epoch was saved before the ranks were stopped"; kill -CONT "${rank_pid_list[@]}"; touch "$work_directory/release"; wait; exit 2; }
wait_until has_reacted
kill -CONT "${rank_pid_list[@]}" 2> /dev/null || true
touch "$work_directory/release"
status=0
wait $! || status=$?
expected="0 2" actual="$status $(grep -c '^wrong_count=0$' "$work_directory/stdout" || true)"
echo "expected status and count of right ranks: $expected; got: $actual; $(tail -1 "$work_directory/stderr")"
[ "$actual" = "$expected" ]
