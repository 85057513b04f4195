#!/bin/bash
# The publishing node dies after the last write of a rewrite in place, and a consumer takes that file before the recovery.
# It must not appear again. CONTROL=1 lets the node continue.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
cc -shared -fPIC "$case_directory/stop_at_record.c" -o "$work_directory/stop_at_record.so"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
echo old > request
# With a writer, the file is updated in place.
exec 9>> request

close_gate 1
LD_PRELOAD=$work_directory/stop_at_record.so STOP_MARKER_PATH=$work_directory/stopped "$respare" run --ranks 1 \
    --checkpoint-interval 300ms --failure-timeout 10s --events ../events.jsonl -- "$model" < /dev/null 2> ../stderr 9>&- &
launcher_pid=$!
wait_until test -e ../stopped
publisher_pid=$(get_rank_node ../events.jsonl 0 pid)
is_publisher_stopped() { [[ $(ps -o stat= -p "$publisher_pid") = T* ]]; }
wait_until is_publisher_stopped
mv request ../consumed
[ "$(< ../consumed)" = new ] || { echo "INVALID CASE: the file is incomplete"; exit 2; }
if [ -n "${CONTROL:-}" ]; then kill -CONT "$publisher_pid"; else kill -KILL -- "-$publisher_pid"; fi
open_gates
wait "$launcher_pid" || { cat ../stderr; exit 2; }
[ ! -e request ] || { echo "THE CONSUMED FILE APPEARS AGAIN"; exit 1; }
