#!/bin/bash
# A program with registered regions installs its signal handler 300 ms after its first respare_checkpoint.
# It gets one signal, and a worker is killed before the next epoch. CONTROL=1 omits the kill.
# shellcheck source-path=SCRIPTDIR disable=SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
for signal_name in ${SIGNAL_NAMES:-TERM USR2}; do
    mkdir "$work_directory/$signal_name" && cd "$work_directory/$signal_name" || exit 2
    close_gate 1050
    "$respare" run --ranks 2 --snapshot "${SNAPSHOT:-regions}" --checkpoint-interval 1h --events ../"$signal_name.jsonl" \
        -- "$model" "$(kill -l "$signal_name")" < /dev/null > ../stdout 2> ../stderr &
    launcher_pid=$!
    wait_until has_event_count ../"$signal_name.jsonl" epoch_saved 1
    wait_until grep -q 'handler is installed' ../stderr
    kill -s "$signal_name" $launcher_pid
    wait_until grep -q 'signal is received' ../stderr
    [ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node ../"$signal_name.jsonl" 1 pid)"
    open_gates
    exit_status=0
    wait $launcher_pid || exit_status=$?
    actual="status $exit_status, $(cat ../stdout)" expected="status 0, restart written"
    echo "SIG$signal_name: expected: $expected; got: $actual"
    [ "$actual" = "$expected" ] || { failure_count=$((failure_count + 1)); tail -n 1 ../stderr; }
done
exit $((failure_count > 0))
