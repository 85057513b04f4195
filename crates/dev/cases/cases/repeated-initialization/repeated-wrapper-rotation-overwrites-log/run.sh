#!/bin/bash
# While its program runs, a wrapper renames a log that it holds open, and creates a new one under the old name.
# The renamed log must keep its lines. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=node-failure
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
wrapper='exec 5>> log
    echo first >&5
    "$0" "$@" 5>&- &
    until [ -e started ]; do sleep 0.02 5>&-; done
    mv log log.1 5>&-
    echo new > log
    wait $!
    echo last >&5'
start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- bash -c "$wrapper" "$model" \
    'touch started' 'grep -qs new log || exit 1' 'echo saved' 'test -e $TMPDIR/start-flag' \
    'echo changed >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done'
(wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
    { kill_job; exit 2; }
[ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
check_value "status $exit_status, log.1: $(xargs < log.1)" 'status 0, log.1: first last'
[ "$failure_count" = 0 ]
