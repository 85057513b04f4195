#!/bin/bash
# One command of a take-over is paused during the switch. It must then exit with the status of its own part, only
# the second may run --on-finish, and a SIGTERM that the second gets before it knows of the switch must reach the ranks.
# shellcheck source-path=SCRIPTDIR disable=SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
export RESTART_STEP_COUNT=0 LAST_STEP=20

# start_job NAME [OPTION...]
start_job() {
    "$respare" run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1h --failure-timeout 5s --events "$1.jsonl" \
        --on-finish "echo $1 \$RESPARE_EXIT_STATUS >> finished" "${@:2}" -- "$model" > "$1.out" 2> "$1.err" < /dev/null &
}
check_equal() { [ "$2" = "$3" ] || { echo "$variant: $1 is '$2', expected '$3'"; tail -n 30 ./*.err; exit 1; }; }
check_status() { local status=0; wait "$2" || status=$?; check_equal "the status of the $1 command" $status "$3"; }

for variant in ${VARIANTS:-end signal}; do
    mkdir "$work_directory/$variant" && cd "$work_directory/$variant"
    close_gate 10
    start_job first
    first_pid=$!
    wait_until has_event_count first.jsonl epoch_saved 1
    # A stopped rank prevents the epoch that a take-over begins with.
    rank_pid=$(grep -m 1 rank_started first.jsonl | grep -oP '"pid":\K\d+')
    kill -STOP "$rank_pid"
    start_job second --take-over
    second_pid=$!
    wait_until has_event_count second.jsonl node_started 3
    kill -STOP $second_pid
    [ "$variant" = signal ] || open_gates
    kill -CONT "$rank_pid"
    check_status first $first_pid 75
    if [ "$variant" = signal ]; then
        kill -TERM $second_pid
        kill -CONT $second_pid
        wait_until has_event_count second.jsonl 'signal_forwarded"\|"job_finished' 1
        open_gates
    else
        wait_until have_all_agents_exited second.jsonl
        kill -CONT $second_pid
    fi
    check_status second $second_pid 0
    check_equal --on-finish "$(cat finished)" "second 0"
    [ "$variant" = signal ] && signal_count=1 || signal_count=0
    check_equal "the count of restarts" "$(cat first.out second.out | grep -c "wrote the restart .* $signal_count signals")" 2
done
