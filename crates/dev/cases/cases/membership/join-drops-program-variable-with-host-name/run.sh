#!/bin/bash
# A program with regions reads a parameter from the environment. `respare agent --join` adds a spare from another shell, and
# it replaces a killed worker. Each name matches HOST_VARIABLES; CONTROL=1 uses one that does not.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
MPICC=mpicc.mpich compile_c
names=(TEMP FLUX_LIMITER PBS_ARRAY_INDEX)
[ -z "${CONTROL:-}" ] || names=(TEMPERATURE)
for name in "${names[@]}"; do
    mkdir "$work_directory/$name"
    cd "$work_directory/$name" || exit 2
    events=$work_directory/$name.jsonl
    options=(--ranks 2 --parity 1 --spares 0 --snapshot regions --checkpoint-interval 300ms --failure-timeout 5s -- "$model" "$name")
    close_gate 100
    env "$name=300" timeout -k 5 60 "$respare" run --events "$events" "${options[@]}" < /dev/null > ../run.log 2>&1 &
    launcher_pid=$!
    wait_until has_event_count "$events" epoch_saved 2
    env -u "$name" timeout -k 5 60 "$respare" agent --join "${options[@]}" < /dev/null > ../agent.log 2>&1 &
    wait_until has_event_count "$events" role_assigned 4
    kill -KILL -- "-$(get_rank_node "$events" 1 pid)"
    wait_until has_event_count "$events" recovery_completed 1
    open_gates
    wait "$launcher_pid" || { tail ../run.log; exit 2; }
    wait
    echo "$name: expected the result 60000 of rank 1, got $(cat result-1) with status 0"
    [ "$(cat result-1)" != 60000 ] || continue
    echo "JOB VARIABLE IS MISSING ON THE JOINED NODE"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
