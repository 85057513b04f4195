#!/bin/bash
# A job is killed while it publishes a saved epoch with a new restart. The user moves an old log away, to which that epoch
# appends, and starts the next job. That must continue from the saved restart. CONTROL=1 leaves the log in place.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
command=("$respare" run --ranks 1 --checkpoint-interval 10m --events ../events.jsonl -- "$model")
mkdir "$work_directory/launch"
cd "$work_directory/launch"
echo 100 | tee restart timing.log > blocker

hold_publication blocker
"${command[@]}" < /dev/null &> /dev/null &
launcher_pid=$!
wait_for_held_publication
mapfile -t agent_pids < <(list_agent_pids ../events.jsonl)
kill_together "${agent_pids[@]/#/-}" "$launcher_pid"
wait "$launcher_pid" 2> /dev/null || true
wait_until have_all_agents_exited ../events.jsonl
release_publication
[ "$(< restart)" = 100 ] || { echo "INVALID CASE: the kill has missed the publication"; exit 2; }

[ -n "${CONTROL:-}" ] || mv timing.log ../timing.log.1
status=0
stdout=$(timeout -k 5 60 "${command[@]}" < /dev/null 2> ../stderr) || status=$?
echo "expected status=0 first_step=150, got status=$status $stdout"
[ "status=$status $stdout" = "status=0 first_step=150" ] || { grep unpublished ../stderr; exit 1; }
