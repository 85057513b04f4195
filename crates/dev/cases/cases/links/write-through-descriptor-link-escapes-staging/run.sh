#!/bin/bash
# The program holds its own published file open for reading across several epochs, and then appends to it through /dev/fd. The
# file must get that line. CONTROL=1 appends through the file's name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl
mkdir "$work_directory/launch"
cd "$work_directory/launch"
close_gate 10
timeout -k 5 100 "$respare" run --ranks 1 --checkpoint-interval 200ms --events "$event_log" -- "$model" ${CONTROL:+control} \
    < /dev/null &> ../stderr &
wait_until test -s log
wait_until has_event_count "$event_log" epoch_saved $(($(grep -c epoch_saved "$event_log") + 3))
open_gates
wait $! || exit 2
[ "$(xargs < log)" = 'old new' ] || { echo "WRONG: expected old new; got $(xargs < log)"; exit 1; }
