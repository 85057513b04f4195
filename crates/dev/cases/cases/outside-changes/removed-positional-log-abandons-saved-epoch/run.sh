#!/bin/bash
# A job is killed while it publishes a saved epoch with a new restart. The user moves a log away, which that epoch extends
# without O_APPEND. The next job must continue from the saved restart, unless that file may be a part of it.
# CONTROL=1 leaves the log in place.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c

# check_variant VARIANT EXPECTED_STEP
check_variant() {
    mkdir -p "$work_directory/$1/launch"
    cd "$work_directory/$1/launch"
    echo 100 | tee restart timing.log > blocker
    close_gate 1
    hold_publication blocker
    "$respare" run --ranks 1 --checkpoint-interval 250ms --events ../events.jsonl -- "$model" "$1" < /dev/null &> /dev/null &
    local launcher_pid=$! agent_pids stdout expected_step=150
    wait_until grep -q line timing.log
    open_gates
    wait_for_held_publication
    mapfile -t agent_pids < <(list_agent_pids ../events.jsonl)
    kill_together "${agent_pids[@]/#/-}" "$launcher_pid"
    wait "$launcher_pid" 2> /dev/null || true
    wait_until have_all_agents_exited ../events.jsonl
    release_publication
    [ "$(< restart)" = 100 ] || { echo "INVALID CASE: the kill has missed the publication"; exit 2; }

    [ -n "${CONTROL:-}" ] || { mv timing.log ../timing.log.1; expected_step=$2; }
    stdout=$(timeout -k 5 60 "$respare" run --ranks 1 -- "$model" < /dev/null 2> ../stderr) || true
    echo "$1: expected first_step=$expected_step, got $stdout"
    [ "$stdout" = "first_step=$expected_step" ] || failure_count=$((failure_count + 1))
}

check_variant reopened 150
check_variant held 150
check_variant completed 100
check_variant overwritten 100
exit $((failure_count > 0))
