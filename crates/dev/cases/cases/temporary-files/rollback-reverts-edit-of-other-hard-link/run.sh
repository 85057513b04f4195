#!/bin/bash
# A temporary file is a hard link to an input in the launch directory. A lost step only touches the temporary name, and the user
# then appends to the input. A rollback must keep that line. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=node-failure
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo first > table
ln table "$TMPDIR/table"
start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- "$model" \
    true 'echo saved' 'test -e $TMPDIR/start-flag' \
    'touch $TMPDIR/table; echo changed >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done'
(wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
    { kill_job; exit 2; }
echo second >> table
[ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
check_value "status $exit_status, table: $(xargs < table)" 'status 0, table: first second'
[ "$failure_count" = 0 ]
