#!/bin/bash
# Three voters pause and the coordinator crashes. `respare stop` reaches only the fifth voter, which then
# crashes too. After `stop` has exited, the paused nodes return. CONTROL=1 omits the second crash.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$(dirname "$0")/../../common/job_events.sh"
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
"$respare" run --ranks 3 --checkpoint-interval 300ms --events ../events.jsonl -- "$model" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 2
"$respare" status --watch --json > ../watch 2>&1 &
watch_pid=$!
wait_until test -s ../watch
# The process groups of the voters, with that of the coordinator first.
mapfile -t groups < <(python3 -c '
import json, sys
events = [json.loads(line) for line in sys.stdin if line.endswith("\n")]
pids = {event["node"]: event["pid"] for event in events if event["event"] == "node_started"}
last = {event["event"]: event for event in events}
for node in sorted(last["voters_changed"]["nodes"], key=lambda node: node != last["coordinator_elected"]["node"]):
    print(-pids[node])' < ../events.jsonl)
kill -STOP -- "${groups[@]:1:3}"
kill -KILL -- "${groups[0]}"
strace -qq -e trace=clock_nanosleep -o ../trace "$respare" stop &
stop_pid=$!
# The command sleeps only after an agent has answered it.
wait_until test -s ../trace
if [ -n "${CONTROL:-}" ]; then kill -CONT -- "${groups[@]:1:3}"; else kill -KILL -- "${groups[4]}"; fi
stop_status=0
wait $stop_pid || stop_status=$?
if [ -z "${CONTROL:-}" ]; then
    if timeout 8 tail --pid $watch_pid -f /dev/null && wait $watch_pid; then
        echo "status --watch: expected to continue or to exit with 2; got: status 0 before the end of the job"
        failure_count=1
    fi
    kill -CONT -- "${groups[@]:1:3}"
fi
wait $launcher_pid || { tail -n 3 ../stderr; exit 2; }
kill $watch_pid 2> /dev/null || true
echo "stop: expected a status other than 0, or \"stopped\"; got: status $stop_status, $(head -n 1 ../stdout)"
[[ $failure_count = 0 && ($stop_status != 0 || $(head -n 1 ../stdout) = stopped) ]]
