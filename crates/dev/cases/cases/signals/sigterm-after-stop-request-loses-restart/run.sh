#!/bin/bash
# The program has written its restart and exited on the SIGTERM of `respare stop`, and has left a busy background process. Then
# `respare run` gets SIGTERM, and SIGKILL 6 failure timeouts later. The restart must be published. CONTROL=1 has no stop request.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/../../process-tree/idle-background-process-is-killed-with-warning/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
wrapper='"$1"
echo complete > restart
{ for ((end = SECONDS + 60; SECONDS < end;)); do :; done; } &
echo "the restart is written" >&2'
close_gate 10
"$respare" run --ranks 1 --checkpoint-interval 1m --failure-timeout 2s --events ../events.jsonl -- bash -c "$wrapper" wrapper "$model" \
    < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 1
if [ -z "${CONTROL:-}" ]; then
    "$respare" stop --signal TERM || exit 2
    open_gates
    wait_until grep -q 'the restart is written' ../stderr
fi
kill -TERM $launcher_pid
open_gates
for _ in {1..120}; do kill -0 $launcher_pid 2> /dev/null || break; sleep 0.1; done
kill -KILL $launcher_pid 2> /dev/null || true
wait_until have_all_agents_exited ../events.jsonl
# The next command completes what a killed job has left.
"$respare" run --ranks 1 -- true < /dev/null 2> /dev/null || true
[ "$(cat restart 2> /dev/null)" != complete ] || exit 0
find . -name '*restart*'
echo "SIGTERM AFTER A STOP REQUEST HAS NOT PUBLISHED THE RESTART"
exit 1
