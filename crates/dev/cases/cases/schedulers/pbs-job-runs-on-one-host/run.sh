#!/bin/bash
# A PBS job uses all of its hosts, survives the power loss of one, and is refused if PBS would not let it. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -DSTEP_COUNT=40 "$common_directory/stoppable_model.c" -o "$model"
start_hosts 6
cd "$work_directory"
expected=$("${mpiexec[@]}" -n 4 "$model" 2> /dev/null)
mkdir launch && cd launch

enter_pbs_job 6 "tolerate_node_failures = job_start"
expect_refusal "#PBS -W tolerate_node_failures=all" on-host n0 respare run --ranks 4 -- true
enter_pbs_job 3 "tolerate_node_failures = all"
expect_refusal "the PBS job has 3 nodes" on-host n0 respare run --ranks 4 -- true
[ "$failure_count" = 0 ]

# The example runs on the hosts that it asks for.
example=$RESPARE_SOURCE_DIRECTORY/examples/job.pbs
enter_pbs_job "$(sed -n 's/^#PBS -l select=\([0-9]*\):.*/\1/p' "$example")" "$(sed -n 's/^#PBS -W \(.*\)=/\1 = /p' "$example")"
STEP_COUNT=10 on-host n0 sh "$example" > stdout 2> stderr || expect_equal "status of the example" "$? $(cat stderr)" 0
expect_equal "restarts of the example" "$(find ocean-output/restart -type f | wc -l)" 4

close_gate 20
on-host n0 respare run --ranks 4 --checkpoint-interval 300ms --events events -- "$model" > stdout 2> stderr &
wait_until has_event_count events epoch_saved 1
power_off "$(find_worker_host events)"
wait_until has_event_count events recovery_completed 1
open_gates
wait $! || expect_equal "status" "$? $(cat stderr)" 0
expect_equal "stdout and restart" "$(cat stdout restart)" "$expected"$'\ncomplete'
expect_equal "hosts" "$(grep -o '"host":"n."' events | sort -u | wc -l)" 6
expect_equal "ranks on stderr" "$(grep -o 'rank . has started' stderr | sort -u | wc -l)" 4
expect_equal "layout" "$(grep -o '[0-9] workers' stderr)" "2 workers"
wait_until has_no_process n{0..5}
[ "$failure_count" = 0 ]
