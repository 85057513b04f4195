#!/bin/bash
# While its program runs, a wrapper removes a file that it holds open, and appends to a log if the removal has succeeded.
# The log must have that line once. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=node-failure
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
wrapper='exec 5>> request
    "$0" "$@" 5>&- &
    until [ -e started ]; do sleep 0.02 5>&-; done
    if rm request 5>&-; then echo handled >> log; fi
    wait $!'
start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- bash -c "$wrapper" "$model" \
    'touch started' 'test -s log' 'echo saved' 'test -e $TMPDIR/start-flag' \
    'echo changed >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done'
(wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
    { kill_job; exit 2; }
[ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
check_value "status $exit_status, log: $(xargs < log)" 'status 0, log: handled'
[ "$failure_count" = 0 ]
