#!/bin/bash
# The directory of a running job is copied for a second experiment, which gets its own RESTART directory on
# the scratch file system. The first job recovers from one node failure; then the second one starts.
# CONTROL=1 removes respare's state from the copy.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --map-root-user --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
compile_c
cd "$work_directory"
mkdir scratch case1
mount -t tmpfs none scratch
trap 'umount -l "$work_directory/scratch"; rm -rf "$work_directory"' EXIT
mkdir scratch/case1 scratch/case2
ln -s "$PWD/scratch/case1" case1/RESTART

wait_until() { for _ in $(seq 600); do "$@" && return; sleep 0.05; done; echo "INVALID CASE: timeout of $*"; exit 2; }
has_write_count() { [ "$(grep -sc 'restart written' case1.stderr)" = "$1" ]; }
# run_job LAUNCH_DIRECTORY STEP_COUNT
run_job() (
    cd "$1"
    timeout -s KILL 80 "$respare" run --ranks 2 --checkpoint-interval 10m --events "../$1.events" --output-directory output \
        --continue -- "$model" "$2" < /dev/null 2> "../$1.stderr"
)

close_gate 600
run_job case1 700 &
job_pid=$!
wait_until has_write_count 1
cp -a case1 case2
ln -sfn "$PWD/scratch/case2" case2/RESTART
[ -z "${CONTROL:-}" ] || rm -r case2/output/.respare
kill -KILL -- "-$(python3 -c '
import json
events = [json.loads(line) for line in open("case1.events")]
node = next(event["node"] for event in events if event["event"] == "rank_started")
print(next(event["pid"] for event in events if event["event"] == "node_started" and event["node"] == node))')"
wait_until has_write_count 2
run_job case2 60
open_gates
status=0
wait $job_pid || status=$?

expected="status=0 pointer=RESTART/restart.txt restart=state"
actual="status=$status pointer=$(cat case1/output/pointer.txt 2>&1 || true) restart=$(cat case1/RESTART/restart.txt 2>&1 || true)"
printf 'first job:\n  expected %s\n  got      %s\n  %s\n' "$expected" "$actual" "$(tail -n 1 case1.stderr)"
[ "$actual" = "$expected" ]
