#!/bin/bash
# The program exits on the SIGTERM of `respare stop`, and leaves a compressor that is busy for 3 failure timeouts. Its file must be
# complete. SENDER=kill signals `respare run` instead. CONTROL=1 lets the wrapper wait for the compressor.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/../../process-tree/idle-background-process-is-killed-with-warning/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
wrapper='"$1"
{ echo begin; for ((end = SECONDS + 7; SECONDS < end;)); do :; done; echo end; } > archive &
[ -z "$CONTROL" ] || wait'
close_gate 10
"$respare" run --ranks 1 --checkpoint-interval 1m --failure-timeout 2s --events ../events.jsonl -- bash -c "$wrapper" wrapper "$model" < /dev/null &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 1
if [ "${SENDER:-}" = kill ]; then kill -TERM $launcher_pid; else "$respare" stop --signal TERM || exit 2; fi
open_gates
wait $launcher_pid || exit 2
echo "expected the archive 'begin end', got '$(xargs < archive)'"
[ "$(xargs < archive)" = "begin end" ]
