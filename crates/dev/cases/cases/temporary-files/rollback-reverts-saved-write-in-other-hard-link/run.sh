#!/bin/bash
# An existing temporary file has two hard links. The program writes it through the first name, and an epoch is saved. A lost
# step reads and removes the second name. The repeated step must read the saved write. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=removed-link
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo old > "$TMPDIR/first"
ln "$TMPDIR/first" "$TMPDIR/second"
start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- "$model" \
    'echo new > $TMPDIR/first; echo saved' 'test -e $TMPDIR/start-flag' \
    'cat $TMPDIR/second > result && rm $TMPDIR/second || exit 2
    echo changed >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done'
(wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
    { kill_job; exit 2; }
[ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
check_value "status $exit_status, result: $(cat result)" 'status 0, result: new'
[ "$failure_count" = 0 ]
