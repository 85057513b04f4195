#!/bin/bash
# Two jobs take turns through flock on an empty file, which they open as fopen("w") does.
# With CONTROL=1 they open it for appending.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
touch lock
mode=w
[ -z "${CONTROL:-}" ] || mode=a
job_ids=()
for index in 1 2; do
    timeout -s KILL 90 "$respare" run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 300ms --failure-timeout 10s -- \
        "$model" "$mode" < /dev/null &> "../log-$index" &
    job_ids+=($!)
    wait_until grep -qs opened "../log-$index"
done
for job_id in "${job_ids[@]}"; do wait "$job_id" || failure_count=$((failure_count + 1)); done
[ "$failure_count" = 0 ] || { tail -qn 1 ../log-*; echo "WRONG: a job that shares an empty lock file has failed"; exit 1; }
