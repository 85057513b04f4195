#!/bin/bash
# An unmodified program passes mmap an address hint of 12 TiB, and its worker is killed. A refusal of the cuts would also be right.
# CONTROL=1 uses a hint of 20 TiB.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
if [ -n "${CONTROL:-}" ]; then hint_tib=20; else hint_tib=12; fi
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
timeout 60 "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 200ms --events "$events" \
    -- "$model" "$work_directory/release" $hint_tib > "$work_directory/stdout" 2> "$work_directory/stderr" &
has_started() { has_event_count "$events" epoch_saved 2 || has_event_count "$events" job_finished 1; }
wait_until has_started
if has_event_count "$events" epoch_saved 2; then
    expected="0 sum=1048576"
    kill_together "-$(get_rank_node "$events" 0 pid)"
    wait_until grep -qE 'recovery_completed|job_finished' "$events"
else
    expected="2 "
fi
touch "$work_directory/release"
status=0
wait $! || status=$?
actual="$status $(cat "$work_directory/stdout")"
echo "expected status and output: $expected; got: $actual; $(tail -1 "$work_directory/stderr")"
[ "$actual" = "$expected" ]
