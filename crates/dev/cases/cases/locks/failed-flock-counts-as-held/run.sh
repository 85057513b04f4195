#!/bin/bash
# One flock of a published file fails with ENOLCK, as when a lock server is busy. If the program's call succeeds, no other
# process may get that lock. CONTROL=1 injects no error.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cc -O1 -D_GNU_SOURCE "$case_directory/fail_first_flock.c" -o "$work_directory/fail_first_flock"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
touch lock ../unused ../events
faulty_path=$([ -n "${CONTROL:-}" ] && echo ../unused || echo lock)
close_gate 10
timeout 100 ../fail_first_flock "$faulty_path" "$respare" run --ranks 1 --checkpoint-interval 300ms --failure-timeout 5s \
    --events ../events -- "$model" < /dev/null &> ../log &
job_pid=$!
wait_until grep -q 'flock returned' ../log
wait_until has_event_count ../events epoch_saved $(($(grep -c epoch_saved ../events || true) + 3))
[ -n "${CONTROL:-}" ] || grep -q 'injected ENOLCK' ../log || { echo "INVALID CASE: no flock has failed"; exit 2; }
other_status=0
flock --nonblock lock true || other_status=$?
open_gates
wait "$job_pid" || true
result=$(grep -o 'flock returned.*' ../log | tail -n 1)
echo "$result; the other process's flock has status $other_status, expected 1"
[ "$other_status" = 1 ] || [ "$result" != 'flock returned 0' ]
