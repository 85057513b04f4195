#!/bin/bash
# The ranks get the stop signal before the walltime ends, and when the job has lost its first host. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/stoppable_model.c" -o "$model"
start_hosts 4
run=(on-host n0 respare run --ranks 2 --ranks-per-node 1 --parity 1 --stop-signal USR1 --events events --checkpoint-interval 300ms)

for host_count in 4 1; do
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    enter_pbs_job $host_count "tolerate_node_failures = all" "Resource_List.walltime = 01:00:00"
    timeout 60 "${run[@]}" --stop-margin 59:57 -- "$model" endless > /dev/null || expect_equal "status at the margin" $? 0
    expect_equal "restart at the margin, with $host_count hosts" "$(cat restart)" stopped
done

# A launcher that cannot be reached, as at the end of an outage, does not show that its host is lost.
cd "$(mktemp -d "$work_directory/launch.XXXX")"
enter_pbs_job 4 "tolerate_node_failures = all" "Resource_List.walltime = 01:00:00"
"${run[@]}" -- "$model" endless > /dev/null &
wait_until has_event_count events epoch_saved 1
kill -KILL $!
sleep 10
expect_equal "signals without the launcher" "$(grep -c signal_forwarded events)" 0
respare stop --signal USR1 > /dev/null || true
wait_until has_no_process n{0..3}

cd "$(mktemp -d "$work_directory/launch.XXXX")"
"${run[@]}" -- "$model" endless > /dev/null &
wait_until has_event_count events epoch_saved 1
power_off n0
wait_until has_event_count events node_fenced 1
# The keepalives and the confirmations can take as long as one wait_until.
(wait_until has_event_count events signal_forwarded 1) || wait_until has_event_count events signal_forwarded 1
wait_until has_no_process n{1..3}
expect_equal "restart after the loss of the first host" "$(cat restart)" stopped
[ "$failure_count" = 0 ]
