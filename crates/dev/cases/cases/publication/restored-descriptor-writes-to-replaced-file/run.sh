#!/bin/bash
# The user moves a log that the program holds open, and creates another file with its name. The worker is killed before the next
# epoch. The program's later write must go to the moved file, or end the job. CONTROL=1 omits the kill.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl
mkdir "$work_directory/launch"
cd "$work_directory/launch"

close_gate 10
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 5s --events "$event_log" -- "$model" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
# The stdout of an epoch follows all of its files.
wait_until grep -qs started ../stdout
worker_pid=$(get_rank_node "$event_log" 0 pid)
mv log archived
echo "text of the user" > log
[ -n "${CONTROL:-}" ] || kill_together "-$worker_pid"
open_gates
status=0
wait "$launcher_pid" || status=$?
actual="status=$status archived=$(xargs < archived) log=$(xargs < log)"
echo "got $actual"
[ "$(cat log)" = "text of the user" ] || { echo "WRONG: the restored descriptor has overwritten the user's file"; exit 1; }
[ "$actual" = "status=0 archived=first second log=text of the user" ] || { [ "$status" != 0 ] && grep -q 'changed from outside the job\|holds it open' ../stderr; }
