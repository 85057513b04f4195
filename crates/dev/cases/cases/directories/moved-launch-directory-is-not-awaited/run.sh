#!/bin/bash
# The user renames the launch directory of a running job. The job must ask for the old name, and succeed once that is back.
# CONTROL=1 omits the rename.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../moved-launch-directory-ends-job/model.c" -o "$model"
directory=$work_directory/launch event_log=$work_directory/events.jsonl
mkdir "$directory"
cd "$directory"
close_gate 10
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 300ms --events "$event_log" -- "$model" < /dev/null 2> ../stderr &
wait_until has_event_count "$event_log" epoch_saved 1
if [ -z "${CONTROL:-}" ]; then
    mv "$directory" "$directory.renamed"
    wait_until grep -qs "move it back to $directory\|job finished" ../stderr
    mv "$directory.renamed" "$directory"
fi
open_gates
status=0
wait $! || status=$?
actual="status=$status result=$(cat result 2> /dev/null || echo absent)"
echo "expected status=0 result=complete, got $actual"
[ "$actual" = "status=0 result=complete" ]
