#!/bin/bash
# A job is suspended while it publishes, and another process appends to results.txt, as the job's epoch does. A second job
# in that directory takes the first for killed, and completes the epoch. The first must end with status 1 and keep its line.
# A new lock file stands for a mount with host-local locks. CONTROL=1 starts no second job.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
mkdir "$work_directory/launch"
cd "$work_directory/launch"
echo header | tee blocker > results.txt

hold_publication blocker
"$respare" run --ranks 1 --checkpoint-interval 10m --failure-timeout 30s --events ../events.jsonl -- "$model" writer \
    < /dev/null 2> ../first.stderr &
launcher_pid=$!
wait_for_held_publication
mapfile -t agent_pids < <(list_agent_pids ../events.jsonl)
kill -STOP "${agent_pids[@]}"
are_agents_stopped() { ! ps -L -o stat= -p "${agent_pids[*]}" | grep -qv '^T'; }
wait_until are_agents_stopped
release_publication
echo outside_line >> results.txt
lock_paths=(.respare/*/.respare/lock-*)
rm "${lock_paths[0]}"
touch "${lock_paths[0]}"
[ -n "${CONTROL:-}" ] || timeout -k 5 60 "$respare" run --ranks 1 -- "$model" idle < /dev/null
kill -CONT "${agent_pids[@]}"
status=0
wait "$launcher_pid" || status=$?

grep -rq --include=results.txt job_line . && line=kept || line=lost
grep -q 'results.txt was changed from outside' ../first.stderr && cause=named || cause=missing
expected="status=1 line=kept cause=named results=header outside_line"
actual="status=$status line=$line cause=$cause results=$(xargs < results.txt)"
echo "expected $expected, got $actual"
[ "$actual" = "$expected" ]
