#!/bin/bash
# A rank appends to a temporary file twice in each step, and also empties it or holds it open. No `fopen` may fail.
# No node fails. CONTROL=1 only appends.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
for variant in truncate hold; do
    export TMPDIR=$work_directory/$variant/scratch
    mkdir -p "$TMPDIR" "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    operation=$variant
    [ -z "${CONTROL:-}" ] || operation=none
    start_job --ranks 1 --failure-timeout 10s --checkpoint-interval 300ms -- "$model" "$operation" "$TMPDIR/log" "$TMPDIR/end-flag"
    (wait_until has_event_count "$event_log" epoch_saved 8) || { kill_job; exit 2; }
    touch "$TMPDIR/end-flag"
    exit_status=0
    wait "$launcher_pid" || exit_status=$?
    grep -m 1 'fopen: ' ../stderr || true
    check_value "status $exit_status, $(grep 'failed opens' ../stderr)" 'status 0, 0 failed opens'
done
[ "$failure_count" = 0 ]
