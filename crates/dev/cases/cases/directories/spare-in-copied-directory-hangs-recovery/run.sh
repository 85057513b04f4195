#!/bin/bash
# The launch directory of a running job is copied, and `agent --join` starts in the copy. One worker then
# crashes. CONTROL=1 starts the spare in the launch directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
job_options=(--ranks 2 --spares 0 --checkpoint-interval 500ms --unrecoverable-timeout 10s)
mkdir "$work_directory/case" && cd "$work_directory/case"
echo 1 > forcing.txt

close_gate 400
timeout -s INT -k 10 45 "$respare" run "${job_options[@]}" --events ../events -- "$model" < /dev/null 2> ../stderr &
job_pid=$!
wait_until has_event_count ../events epoch_saved 1
cp -a . ../copy 2> /dev/null || true
(
    [ -n "${CONTROL:-}" ] || cd ../copy
    timeout -s KILL 55 "$respare" agent --join "${job_options[@]}" -- "$model" < /dev/null 2> ../spare.stderr || true
) &
wait_until has_event_count ../events epoch_saved 6
kill -KILL -- "-$(get_rank_node ../events 0 pid)"
open_gates
status=0
wait $job_pid || status=$?
wait

expected="status=0 history.0=1 2 3 4 5 6 7 8 9 10"
actual="status=$status history.0=$(xargs < history.0)"
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ $status != 124 ] || echo "the job of 8 s was still running after 45 s"
tail -n 2 ../spare.stderr
[ "$actual" = "$expected" ]
