#!/bin/bash
# `timeout 3 respare run ...`: GNU timeout signals its child, and microseconds later its process group. The
# two signals are delivered separately if the child runs between them, so all processes share one CPU here.
# CONTROL=1 passes --foreground, which omits the signal to the group.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
cpu=$(python3 -c 'import os; print(min(os.sched_getaffinity(0)))')
for index in $(seq 8); do
    mkdir "$work_directory/$index" && cd "$work_directory/$index"
    status=0
    taskset -c "$cpu" timeout ${CONTROL:+--foreground} --preserve-status -k 10 1h "$respare" run --ranks 2 -- "$model" \
        < /dev/null 2> stderr &
    wait_until grep -qs 'handlers are installed' stderr
    kill -ALRM $! # The timeout expires.
    wait $! || status=$?
    echo "run $index: expected status=0 files=restart.txt; got status=$status files=$(ls -I stderr): $(tail -n 1 stderr)"
    [ -e restart.txt ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
