#!/bin/bash
# `respare stop` runs in a directory in which no job runs: that of a finished job with the same seeds and
# secret, and a copy of the running job's. CONTROL=1 first removes the addresses that those directories record.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
cd "$work_directory"
(umask 077; head -c 32 /dev/urandom | base64 > secret)
first_port=${FIRST_PORT:-26100}
addresses=("127.0.0.1:$first_port" "127.0.0.1:$((first_port + 1))" "127.0.0.1:$((first_port + 2))")

# run_job LAUNCH_DIRECTORY STEP_COUNT: has the exit status of the last agent.
run_job() (
    mkdir "$1" && cd "$1"
    for address in "${addresses[@]}"; do
        timeout -s KILL 30 "$respare" agent --ranks 2 --parity 1 --spares 0 --seeds "$(IFS=,; echo "${addresses[*]}")" \
            --listen "$address" --secret-file ../secret --output-directory output --events events -- "$model" "$2" \
            < /dev/null 2> /dev/null &
    done
    status=0
    wait $! || status=$?
    wait
    exit $status
)

for variant in finished copy; do
    [ $variant != finished ] || run_job $variant 10
    run_job running-$variant 300 &
    wait_until has_event_count running-$variant/events epoch_saved 1
    [ $variant != copy ] || cp -a running-$variant $variant 2> /dev/null || true
    [ -z "${CONTROL:-}" ] || rm $variant/output/.respare/addresses
    stop_status=0 job_status=0
    timeout 20 "$respare" stop --signal TERM --output-directory $variant/output --secret-file secret &> /dev/null || stop_status=$?
    wait $! || job_status=$?
    echo "$variant: expected stop_status=2 other_job_status=0; got stop_status=$stop_status other_job_status=$job_status"
    [ $job_status = 0 ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
