#!/bin/bash
# Another process holds two existing temporary files open, one with a second name. It appends to them before and after a
# rollback, and so do saved and lost steps. Each line must remain once. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=node-failure
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo original | tee "$TMPDIR/single" > "$TMPDIR/linked"
ln "$TMPDIR/linked" "$TMPDIR/alias"
start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- "$model" \
    'echo first | tee -a $TMPDIR/single $TMPDIR/linked' 'echo saved' 'test -e $TMPDIR/start-flag' \
    'echo second | tee -a $TMPDIR/single $TMPDIR/linked; echo changed >&2
    until test -e $TMPDIR/end-flag; do sleep 0.05; done'
exec 8>> "$TMPDIR/single" 9>> "$TMPDIR/alias"
(wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
    { kill_job; exit 2; }
for descriptor in 8 9; do echo before >&$descriptor; done
if [ -z "${CONTROL:-}" ]; then
    kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
    (wait_until grep -q "generation [1-9][0-9]*] changed$" ../stderr) || { kill_job; exit 2; }
fi
for descriptor in 8 9; do echo after >&$descriptor; done
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
for name in single linked alias; do
    check_value "status $exit_status, $name: $(sort "$TMPDIR/$name" | xargs)" "status 0, $name: after before first original second"
done
[ "$failure_count" = 0 ]
