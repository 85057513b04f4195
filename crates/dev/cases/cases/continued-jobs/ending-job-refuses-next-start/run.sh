#!/bin/bash
# A job starts while another in the same directory publishes its last files. CONTROL=1 waits for that job's end.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
run_job() {
    timeout -s KILL 60 "$respare" run --ranks 1 --parity 1 --spares 0 --failure-timeout 10s -- "$model" "$1" < /dev/null
}
for attempt in {1..8}; do
    mkdir "$work_directory/launch-$attempt"
    cd "$work_directory/launch-$attempt" || exit 2
    run_job 1000 &> ../first-log &
    first_job=$!
    wait_until test -e field-0
    [ -z "${CONTROL:-}" ] || wait "$first_job"
    status=0
    run_job 0 &> ../second-log || status=$?
    wait "$first_job" || { cat ../first-log; exit 2; }
    [ "$status" != 0 ] || continue
    cat ../second-log
    grep -q "cannot complete the publication" ../second-log || exit 2
    echo "WRONG: the second job is refused, in attempt $attempt"
    exit 1
done
