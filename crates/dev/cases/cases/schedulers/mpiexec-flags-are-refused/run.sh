#!/bin/bash
# `respare mpiexec` honours a command line as payu builds it, also after the loss of a host. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/placement_printer.c" -o "$model"
start_hosts 5
mkdir -p "$work_directory"/{control,work/{ocean,ice}} && cd "$work_directory/control"
seq -f n%g 0 4 > hosts
arguments=("$model" OMPI_MCA_io SETTING)

close_gate 10
RESPARE_OPTIONS="--parity 1 --checkpoint-interval 300ms --events 'the events'" \
    respare mpiexec --mca io ompio --bind-to none --machinefile hosts --tag-output \
    -wdir "$work_directory/work/ocean" -np 4 -map-by ppr:2:node "${arguments[@]}" : \
    -wdir "$work_directory/work/ice" -x SETTING=1 -np 1 -map-by ppr:1:node "${arguments[@]}" > stdout 2> stderr &
wait_until has_event_count "the events" epoch_saved 1
power_off "$(find_worker_host "the events")"
wait_until has_event_count "the events" recovery_completed 1
open_gates
wait $! || expect_equal "status" "$? $(cat stderr)" 0
expect_equal "stdout" "$(cat stdout)" "$(printf '[1,%s]<stdout>:ocean 2 ompio unset\n' 0 1 2 3)"$'\n[1,4]<stdout>:ice 1 ompio 1'

expect_equal "on one host" "$(respare mpirun --bind-to none -l -n 2 "$model" 2> /dev/null)" $'[0] control 1\n[1] control 1'
expect_equal "without --ranks" "$(respare run -- -n 1 "$model" : -n 2 "$model" 2> /dev/null | wc -l)" 3
expect_refusal "cannot honour --map-by node" respare mpiexec -n 2 --map-by node "$model"
RESPARE_OPTIONS="parity 1" expect_refusal 'RESPARE_OPTIONS has "parity"' respare mpiexec -n 2 "$model"
[ "$failure_count" = 0 ]
