#!/bin/bash
# Before MPI_Init, the program removes a sparse temporary file of 257 MiB. Its node is killed before the first epoch, so the
# restarted program must find that file again. With CONTROL=1 the file has 1 MiB.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl
mkdir "$work_directory/launch" "$work_directory/scratch"
cd "$work_directory/launch"
truncate --size "$([ -n "${CONTROL:-}" ] && echo 1M || echo 257M)" ../scratch/restart

close_gate 10
timeout -k 5 60 "$respare" run --ranks 1 --checkpoint-interval never --events "$event_log" \
    -- "$model" "$work_directory/scratch/restart" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until grep -qs initialized ../stderr
kill_together "-$(get_rank_node "$event_log" 0 pid)"
open_gates
status=0
wait "$launcher_pid" || status=$?
actual="status=$status start=$(cat ../stdout)"
echo "expected status=0 start=warm, got $actual"
[ "$actual" = "status=0 start=warm" ]
