#!/bin/bash
# The soft `ulimit -v` is 40 MiB above what respare reports as the rank's need, so epochs are saved. The worker is killed. A refusal
# of the first epoch would also be right. CONTROL=1 leaves 200 MiB.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
if [ -n "${CONTROL:-}" ]; then margin_mib=200; else margin_mib=40; fi
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl

# run_job LIMIT_MIB
run_job() (
    ulimit -S -v $(($1 << 10))
    exec timeout 50 "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 300ms --failure-timeout 10s --events "$events" \
        -- "$model" "$work_directory/release" > "$work_directory/stdout" 2> "$work_directory/stderr"
)

run_job 420 || true
required_mib=$(sed -nE 's/.*has mapped ([0-9]+)\.[0-9] MiB, and its snapshot of ([0-9]+)\.[0-9] MiB.*/\1 + \2/p' "$work_directory/stderr" | tail -1)
[ -n "$required_mib" ] || { echo "INVALID CASE: a limit of 420 MiB gave $(tail -1 "$work_directory/stderr")"; exit 2; }
rm "$events"
run_job $((required_mib + margin_mib)) &
has_started() { has_event_count "$events" epoch_saved 2 || has_event_count "$events" job_finished 1; }
wait_until has_started
if has_event_count "$events" epoch_saved 2; then
    expected="0 wrong_count=0"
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
