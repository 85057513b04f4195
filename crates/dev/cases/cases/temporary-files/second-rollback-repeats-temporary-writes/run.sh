#!/bin/bash
# A rank holds a temporary file through two descriptors, one with O_APPEND. Two successive node failures roll back to the same
# epoch. In the variant `counter`, another process appends a line between them. CONTROL=1 omits the second failure.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2

wait_for_text() { (wait_until grep -q "$1" ../stderr) || { kill_job; exit 2; }; }

for variant in records counter; do
    export TMPDIR=$work_directory/$variant/scratch
    mkdir -p "$TMPDIR" "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    start_job --ranks 1 --parity 2 --spares 2 --failure-timeout 10s --checkpoint-interval 1s -- "$model" $variant
    wait_for_text '^saved'
    touch "$TMPDIR/start-flag"
    wait_for_text 'generation 0] changed'
    kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
    wait_for_text 'generation 1] changed'
    [ $variant != counter ] || echo foreign >> "$TMPDIR/table"
    [ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
    touch "$TMPDIR/end-flag"
    exit_status=0
    wait "$launcher_pid" || exit_status=$?
    case $variant in
        records) check_value "status $exit_status, $(grep -c record "$TMPDIR/table") records" 'status 0, 1 records' ;;
        counter) check_value "status $exit_status, counter $(head -n 1 "$TMPDIR/table")" 'status 0, counter 1' ;;
    esac
done
[ "$failure_count" = 0 ]
