#!/bin/bash
# All ranks must see the stop flag change in the same checkpoint call. `respare stop` comes 14 s after the start, before
# the first checkpoint call. CONTROL=1 adds an earlier checkpoint call.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
mkdir "$work_directory/launch" && cd "$work_directory/launch"
timeout -s INT -k 5 100 "$respare" run --ranks 4 --ranks-per-node 2 --events ../events -- "$model" < /dev/null > ../stdout 2> ../stderr &
job_pid=$!
wait_until has_event_count ../events rank_started 4
sleep 14
"$respare" stop > /dev/null
status=0
wait $job_pid || status=$?
steps=$(cat restart.* | xargs)
echo "expected status=0 and four equal restart_steps; got status=$status restart_steps=$steps"
first_step=$(cat restart.0)
[ "$status $steps" = "0 $first_step $first_step $first_step $first_step" ]
