#!/bin/bash
# With --run-id, a repeated command runs the program again only if that has not come to its own end.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/expectations.sh"
mpicc.openmpi -O1 -DSTEP_COUNT=10 "$common_directory/stoppable_model.c" -o "$model"
run=("$respare" run --ranks 1 --parity 1 --spares 0 --events events)

# enter_launch_directory NAME
enter_launch_directory() { mkdir "$work_directory/$1" && cd "$work_directory/$1"; }

# describe_run KEY COMMAND...: prints its stdout and its status.
describe_run() { "${run[@]}" --run-id "$1" -- "${@:2}" 2>> stderr || echo "status $?"; }

# start_held_run KEY COMMAND...
start_held_run() {
    close_gate 5
    "${run[@]}" --run-id "$1" -- "${@:2}" > first-stdout 2>> stderr &
    wait_until has_event_count events epoch_saved 1
}

enter_launch_directory finished
expect_refusal "is not an executable file" "${run[@]}" --run-id "../a b" -- ./missing
expected=$(describe_run "../a b" "$model")
[[ $expected == "final value"* ]] || exit 2
expect_equal "repeated stdout" "$(describe_run "../a b" "$model")" "$expected"
expect_equal "runs with one key" "$(cat restart)" complete
expect_refusal "belongs to the command" "${run[@]}" --run-id "../a b" -- "$model" other
expect_refusal "the key is empty" "${run[@]}" --run-id "" -- "$model"
describe_run other "$model" > /dev/null
expect_equal "runs with two keys" "$(xargs < restart)" "complete complete"

enter_launch_directory failed
for _ in 1 2; do
    # shellcheck disable=SC2016
    expect_equal "failed run" "$(describe_run key sh -c '"$0"; exit 7' "$model")" "$expected"$'\nstatus 7'
done
expect_equal "failed runs" "$(cat restart)" complete

enter_launch_directory stopped
start_held_run key "$model"
kill -USR1 $!
wait_until has_event_count events signal_forwarded 1
open_gates
wait $!
for _ in 1 2; do describe_run key "$model" > /dev/null; done
expect_equal "runs after a stop signal" "$(wc -l < restart) $(tail -n 1 restart)" "2 complete"

enter_launch_directory flagged
flagged_command=("$build_directory/respare-ocean" --state-size 64KiB --steps 1000000000 --output-interval 0 --restart)
for _ in 1 2; do
    rm -f events
    start_held_run key "${flagged_command[@]}"
    "$respare" stop > /dev/null
    wait $!
done
expect_equal "runs after the stop flag" "$(grep -c "all ranks are computing" stderr)" 2

# An unmodified program cannot read the flag, which the loss of the spare sets here.
enter_launch_directory unread-flag
close_gate 5
"$respare" run --ranks 1 --parity 1 --spares 1 --min-extra-nodes 3 --events events --run-id key -- "$model" > /dev/null 2> stderr &
wait_until has_event_count events epoch_saved 1
spare=$(sed -n '/"role":"spare"/s/.*"node":\([0-9]*\).*/\1/p' events)
kill -KILL "$(sed -n "/node_started.*\"node\":$spare,/s/.*\"pid\":\([0-9]*\).*/\1/p" events)"
wait_until grep -q "cannot see the request to stop" stderr
open_gates
wait $!
expect_equal "stdout after an unread flag" "$(describe_run key "$model")" "$expected"
expect_equal "runs after an unread flag" "$(cat restart)" complete

enter_launch_directory killed
start_held_run key "$model"
kill -KILL $!
wait_until have_all_agents_exited events
open_gates
expect_equal "stdout after a kill" "$(describe_run key "$model")" "$expected"

enter_launch_directory simultaneous
for index in 1 2; do describe_run key "$model" > "stdout.$index" & done
wait
expect_equal "simultaneous runs" "$(cat restart)" complete
expect_equal "stdout of simultaneous runs" "$(cat stdout.* | grep -v '^status 75$' | sort -u)" "$expected"
[ "$failure_count" = 0 ]
