#!/bin/bash
# The script's host loses power. With --run-id, a retry during or after the run prints all of its stdout, and the
# program runs once. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
start_hosts 8
mkdir "$work_directory"/{reference,after,during}
run=(respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 300ms --run-id 20270101/ocean)
cd "$work_directory/reference"
on-host n0 respare run --ranks 2 -- "$model" > ../expected 2> /dev/null

has_printed_steps() { grep -q "step 28" first-stdout; }

# lose_script_host HOST HOST_LIST
lose_script_host() {
    close_gate 30
    on-host "$1" "${run[@]}" --hosts "$2" --events events -- "$model" > first-stdout 2> first-stderr &
    wait_until has_printed_steps
    power_off "$1"
    wait $! || true
}

# check_retry LABEL STATUS
check_retry() {
    expect_equal "status $1" "$2" 0
    cmp stdout ../expected || failure_count=$((failure_count + 1))
    expect_equal "segments $1" "$(cat segments)" segment
    [ "$failure_count" = 0 ] || cat stderr
}

cd "$work_directory/after"
lose_script_host n0 'n[0-3]'
open_gates
wait_until has_event_count events job_finished 1
status=0
"${run[@]}" --hosts 'n[4-7]' -- "$model" > stdout 2> stderr || status=$?
check_retry "after the run" $status

cd "$work_directory/during"
lose_script_host n1 'n[1-4]'
"${run[@]}" --hosts 'n[5-7]' --events events -- "$model" > stdout 2> stderr &
wait_until has_event_count events job_taken_over 1
open_gates
wait $! || status=$?
check_retry "during the run" $status
"${run[@]}" -- "$model" > stdout 2> stderr || status=$?
check_retry "after the take-over" $status
wait_until has_no_process n{0..7}
[ "$failure_count" = 0 ]
