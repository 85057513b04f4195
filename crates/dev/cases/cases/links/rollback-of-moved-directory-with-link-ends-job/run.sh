#!/bin/bash
# A lost step moves a temporary directory into the launch directory, and leaves a symbolic link under the old name.
# The job must survive the rollback. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=node-failure
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- "$model" \
    'mkdir $TMPDIR/results && echo value > $TMPDIR/results/table || exit 2' 'echo saved' 'test -e $TMPDIR/start-flag' \
    'mv $TMPDIR/results . && ln -s $PWD/results $TMPDIR/results || exit 2
    echo changed >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done'
(wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
    { kill_job; exit 2; }
[ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
check_value "status $exit_status, results/table: $(cat results/table 2> /dev/null || echo absent)" 'status 0, results/table: value'
[ "$failure_count" = 0 ]
