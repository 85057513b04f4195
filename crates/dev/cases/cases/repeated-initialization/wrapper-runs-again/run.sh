#!/bin/bash
# Each wrapper records a random value before the program, and again after it. CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
. "$common_directory/job_events.sh"
compile_unmodified
mkdir "$work_directory/launch"
cd "$work_directory/launch"
"$respare" run --ranks 2 --checkpoint-interval 250ms --events ../events -- bash -c '
    value=$RANDOM$RANDOM$RANDOM
    echo $value > before-$RESPARE_RANK
    "$MODEL" && echo $value > after-$RESPARE_RANK' > ../stdout 2> ../stderr < /dev/null &
launcher_pid=$!
wait_until has_event_count ../events epoch_saved 3
is_control || kill -KILL -- "-$(get_rank_node ../events 0 pid)"
wait $launcher_pid
is_control || has_event_count ../events recovery_completed 1 || { echo "INVALID CASE: no recovery"; exit 2; }
expected=$(cat before-0 before-1) actual=$(cat after-0 after-1)
echo "expected $expected, got $actual"
[ "$actual" = "$expected" ]
