#!/bin/bash
# $TMPDIR/data is the link of a user to an input directory. The program replaces it with a copy, and later removes that copy.
# A restore must not remove the inputs. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

enter_variant_directory() {
    export TMPDIR=$work_directory/$variant/scratch
    mkdir -p "$TMPDIR" "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
}

# run_with_node_failure SAVED_COMMAND LOST_COMMAND: an epoch covers only the first command when the node of rank 0 is
# killed. Sets exit_status.
run_with_node_failure() {
    start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms -- "$model" \
        "($1) || exit 2; echo saved" "test -e $TMPDIR/start-flag" \
        "($2) || exit 2; echo changed >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done"
    (wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] changed$" ../stderr) ||
        { kill_job; exit 2; }
    [ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
    touch "$TMPDIR/end-flag"
    exit_status=0
    wait "$launcher_pid" || exit_status=$?
    [ "$exit_status" = 0 ] || tail -n 1 ../stderr
}

variant=removed-copy
enter_variant_directory
mkdir data
echo value > data/table
ln -s "$PWD/data" "$TMPDIR/data"
run_with_node_failure 'rm $TMPDIR/data && cp -r data $TMPDIR/data && rm -r $TMPDIR/data' true
check_value "status $exit_status, data/table: $(cat data/table 2> /dev/null || echo removed)" 'status 0, data/table: value'

# A copy with the input's content and time replaces a link. After the restore, a write must change only that copy.
variant=equal-copy
enter_variant_directory
echo value > "$TMPDIR/input"
ln -s input "$TMPDIR/table"
run_with_node_failure 'cd $TMPDIR && rm table && cp -p input table' 'echo line >> $TMPDIR/table'
check_value "status $exit_status, input: $(xargs < "$TMPDIR/input"), table: $(xargs < "$TMPDIR/table")" \
    'status 0, input: value, table: value line'
[ "$failure_count" = 0 ]
