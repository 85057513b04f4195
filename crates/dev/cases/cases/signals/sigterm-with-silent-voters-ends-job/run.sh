#!/bin/bash
# SIGTERM reaches `respare run` just after PAUSE_COUNT voters, at most the parity count, have become silent. The model must get
# the signal and write its restart. CONTROL=1 sends the signal after those nodes are fenced.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
cd "$work_directory" || exit 2
pause_count=${PAUSE_COUNT:-2}
"$respare" run --ranks 2 --parity "$pause_count" --spares "$pause_count" --failure-timeout "${FAILURE_TIMEOUT:-300ms}" \
    --checkpoint-interval 300ms --events events.jsonl -- "$model" < /dev/null > stdout 2> stderr &
launcher_pid=$!
wait_until has_event_count events.jsonl epoch_saved 2
mapfile -t groups < <(python3 -c '
import json, sys
events = [json.loads(line) for line in open("events.jsonl") if line.endswith("\n")]
voters = [event["nodes"] for event in events if event["event"] == "voters_changed"][-1]
pids = {event["node"]: event["pid"] for event in events if event["event"] == "node_started"}
for node in voters[:int(sys.argv[1])]: print(-pids[node])' "$pause_count")
kill -STOP -- "${groups[@]}"
[ -z "${CONTROL:-}" ] || wait_until has_event_count events.jsonl recovery_completed 1
kill -TERM $launcher_pid
status=0
wait $launcher_pid || status=$?
[ $status != 0 ] || [ "$(grep -c 'after 1 signals' stdout)" != 2 ] || exit 0
echo "RESTART LOST: status $status, expected 0: $(tail -n 1 stderr)"
exit 1
