#!/bin/bash
# On a file system without RENAME_NOREPLACE, as NFS, the publishing node dies directly after it has linked a new file, and a
# consumer removes that before the recovery. It must not appear again. CONTROL=1 lets the node continue.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../../outside-changes/consumed-rewrite-appears-again/model.c" -o "$model"
cc -shared -fPIC "$case_directory/stop_after_link.c" -o "$work_directory/stop_after_link.so"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2

close_gate 1
LD_PRELOAD=$work_directory/stop_after_link.so STOP_MARKER_PATH=$work_directory/stopped "$respare" run --ranks 1 \
    --checkpoint-interval 300ms --failure-timeout 10s --events ../events.jsonl -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until test -e ../stopped
publisher_pid=$(get_rank_node ../events.jsonl 0 pid)
is_publisher_stopped() { [[ $(ps -o stat= -p "$publisher_pid") = T* ]]; }
wait_until is_publisher_stopped
rm request || exit 2
if [ -n "${CONTROL:-}" ]; then kill -CONT "$publisher_pid"; else kill -KILL -- "-$publisher_pid"; fi
open_gates
wait "$launcher_pid" || { cat ../stderr; exit 2; }
[ ! -e request ] || { echo "THE CONSUMED FILE APPEARS AGAIN"; exit 1; }
