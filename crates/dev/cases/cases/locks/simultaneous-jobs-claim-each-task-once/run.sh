#!/bin/bash
# Three jobs in one directory start to claim the same tasks at once. CONTROL=1 runs one job.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch" && cd "$work_directory/launch"
job_indexes=(1 2 3)
[ -z "${CONTROL:-}" ] || job_indexes=(1)
for index in "${job_indexes[@]}"; do
    { timeout -s KILL 90 "$respare" run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 10m --failure-timeout 10s \
        --events "../events-$index" -- "$model" "$work_directory/start" < /dev/null || echo "status=$?"; } > "../stdout-$index" &
done
for index in "${job_indexes[@]}"; do wait_until has_event_count "../events-$index" epoch_saved 1; done
touch ../start
wait
actual=$(sort ../stdout-* | xargs)
echo "expected the claims 1 2 3 4 5 6; got $actual"
[ "$actual" = "1 2 3 4 5 6" ]
