#!/bin/bash
# An unmodified program grows an array with mremap, after it has removed the array's guard page. The worker is killed before
# that. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
timeout 60 "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 200ms --events "$events" \
    -- "$model" "$work_directory/release" > "$work_directory/stdout" 2> "$work_directory/stderr" &
wait_until has_event_count "$events" epoch_saved 2
if [ -z "${CONTROL:-}" ]; then
    kill_together "-$(get_rank_node "$events" 0 pid)"
    wait_until has_event_count "$events" recovery_completed 1
fi
touch "$work_directory/release"
status=0
wait $! || status=$?
expected="0 grown" actual="$status $(cat "$work_directory/stdout")"
echo "expected status and output: $expected; got: $actual"
[ "$actual" = "$expected" ]
