#!/bin/bash
# A job is suspended on a host that the next job cannot reach, and whose locks it does not see. A new lock file and a network
# namespace stand for that. The next job must be refused. With CONTROL=1 it sees the locks. Needs root.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
start_job --ranks 1 --output-directory ../output --checkpoint-interval 200ms -- "$model" false
wait_for_new_epochs 1
kill -STOP -- "${agent_pids[@]/#/-}" "$launcher_pid"
for path in ../output/.respare/lock-*; do [ -n "${CONTROL:-}" ] || { rm "$path"; touch "$path"; }; done
status=0
unshare --net sh -c 'ip link set lo up && exec "$@"' sh timeout -s KILL 100 "$respare" run --ranks 1 --output-directory ../output \
    --continue -- "$model" true < /dev/null &> ../log || status=$?
kill_job
variant="status of the next job"
check_value $status 2
[ "$failure_count" = 0 ]
