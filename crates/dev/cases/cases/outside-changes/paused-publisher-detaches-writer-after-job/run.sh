#!/bin/bash
# The publishing node pauses while it appends to a file that another process holds open, and is still paused at the job's end.
# Without its liveness file, it stands for another host. That process's next line must arrive. CONTROL=1 pauses no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/paused_appender.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
echo header > log
exec 8< log

remove_liveness_file() { rm .respare/*/.respare/staging-*/publisher/*/work-*/alive-*; }
pause_publisher remove_liveness_file 8<&-
# The lease has needed a file without writers, so the descriptor becomes writable only now.
exec 9>> /proc/self/fd/8
open_gates
wait "$launcher_pid" || { cat ../stderr; exit 2; }
echo outside_line >&9
actual=$(xargs < log)
[ "$actual" = "header job_line outside_line" ] || { echo "THE LATE LINE IS LOST: got '$actual'"; exit 1; }
