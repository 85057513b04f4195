#!/bin/bash
# The user archives a finished, published output that the program has left open. The job saves further epochs, and the worker is
# then killed, twice. The job must recover, and must not publish that name again. CONTROL=1 copies the file instead.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl
mkdir "$work_directory/launch"
cd "$work_directory/launch"

has_ended() { has_event_count "$event_log" job_finished 1; }
has_epochs_or_ended() { has_event_count "$event_log" epoch_saved "$1" || has_ended; }
has_generation_or_ended() { grep -q "generation $1 resumes" ../stderr || has_ended; }

close_gate 10
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 300ms --events "$event_log" -- "$model" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until test -s history
"$([ -n "${CONTROL:-}" ] && echo cp || echo mv)" history ../archived

# The second restore finds the descriptor as the first one has left it.
for generation in 1 2; do
    wait_until has_epochs_or_ended $(($(grep -c epoch_saved "$event_log") + 3))
    has_ended || kill_together "-$(get_rank_node "$event_log" 0 pid)"
    wait_until has_generation_or_ended "$generation"
done
open_gates
status=0
wait "$launcher_pid" || status=$?
expected="status=0 stdout=finished archived=complete names=${CONTROL:+history}"
actual="status=$status stdout=$(cat ../stdout) archived=$(cat ../archived) names=$(ls)"
echo "expected $expected, got $actual"
[ "$actual" = "$expected" ] || { tail -n 1 ../stderr; exit 1; }
