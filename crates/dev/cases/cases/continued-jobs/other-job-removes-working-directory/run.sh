#!/bin/bash
# Two jobs in one launch directory run `mkdir -p out`. The second enters it, and writes there later.
# CONTROL=1 starts the second job after the first has ended.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2

run_job() {
    timeout -s INT 40 "$respare" run --ranks 1 --parity 1 --checkpoint-interval 10m \
        --unprotected-directory "$SIGNAL_DIRECTORY" --events "$SIGNAL_DIRECTORY/$1.events" -- "$model" \
        'notify_test() { touch "$SIGNAL_DIRECTORY/$1"; }
        wait_for_signal() { until [ -e "$SIGNAL_DIRECTORY/$1" ]; do sleep 0.05; done; }; '"$2" "$1" \
        2> "$SIGNAL_DIRECTORY/$1.stderr" < /dev/null
}

# check_jobs LABEL FIRST_COMMAND SECOND_COMMAND COMMAND_AFTER_FIRST_JOB RESULT_PATH
check_jobs() {
    export SIGNAL_DIRECTORY=$work_directory/$1.signals
    mkdir "$work_directory/$1" "$SIGNAL_DIRECTORY"
    cd "$work_directory/$1" || exit 2
    echo data > input
    run_job first "$2; notify_test first; wait_for_signal second" &
    local first_pid=$! status=0
    until [ -e "$SIGNAL_DIRECTORY/first" ]; do kill -0 "$first_pid" || exit 2; sleep 0.05; done
    if [ -n "${CONTROL:-}" ]; then touch "$SIGNAL_DIRECTORY/second"; wait "$first_pid" || exit 2; fi
    run_job second "$3; notify_test second; wait_for_signal ended; $4" &
    local second_pid=$!
    [ -n "${CONTROL:-}" ] || wait "$first_pid" || status=$?
    touch "$SIGNAL_DIRECTORY/ended"
    wait "$second_pid" || status=$?
    if [ "$status" = 0 ] && cmp -s input "$5"; then echo "$1: RIGHT"; return; fi
    echo "$1: WRONG: status=$status, $5 has '$(cat "$5" 2>&1)', expected status=0 and 'data'"
    grep '^\[rank' "$SIGNAL_DIRECTORY/second.stderr" || true
    failure_count=$((failure_count + 1))
}

check_jobs chdir 'mkdir -p out; echo a > out/a' 'mkdir -p out; cd out' 'test -d ../out; echo data > b' out/b
exit $((failure_count > 0))
