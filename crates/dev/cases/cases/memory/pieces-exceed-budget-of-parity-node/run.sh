#!/bin/bash
# With --share-unwritten-pages, two packed shards nearly fill a parity node's --node-memory. A worker is killed with no spare left,
# so the workers hold one parity row in pieces. CONTROL=1 provides a spare.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
if [ -n "${CONTROL:-}" ]; then spare_count=1; else spare_count=0; fi
budget_mib=132
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
touch "$work_directory/grow"
timeout 110 "$respare" run --ranks 5 --parity 2 --spares $spare_count --node-memory ${budget_mib}MiB --share-unwritten-pages --checkpoint-interval 1s \
    --failure-timeout 10s --events "$events" -- "$model" 64 56 "$work_directory" 56 > "$work_directory/stdout" 2> "$work_directory/stderr" &

count_full_epochs() { grep -cE '"state_bytes":[0-9]{9}' "$events" || true; }
has_full_epochs() { [ -e "$events" ] && (($(count_full_epochs) >= $1)); }
# Prints the largest sum of buffers of any agent, in MiB.
measure_buffers() {
    for pid in $(list_agent_pids "$events"); do
        find "/proc/$pid/fd" -lname '*respare-buffer*' -exec stat -L -c '%i %b' {} + 2> /dev/null | sort -u | awk '{ sum += $2 } END { print int(sum / 2048) }'
    done | sort -n | tail -1
}

wait_until has_full_epochs 2
kill_together "-$(get_rank_node "$events" 4 pid)"
wait_until has_event_count "$events" recovery_completed 1
wait_until has_full_epochs $(($(count_full_epochs) + 3))
buffer_mib=$(measure_buffers)
touch "$work_directory/finish"
wait $! || exit 2
echo "expected buffers of at most $budget_mib MiB on each node; got: $buffer_mib MiB"
((buffer_mib <= budget_mib))
