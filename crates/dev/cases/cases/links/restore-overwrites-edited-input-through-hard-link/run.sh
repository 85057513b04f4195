#!/bin/bash
# A wrapper makes a working copy of a data set with `cp -al`, and the job never writes those files. Another process appends to
# the data set after the last saved epoch. A restore must keep that line in the data set. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
for variant in scratch cache unprotected; do
    root=$work_directory/$variant
    export TMPDIR=$root/scratch XDG_CACHE_HOME=$root/cache DATA_DIRECTORY=$root/$variant/data
    mkdir -p "$root"/{scratch,cache,unprotected,launch} "$DATA_DIRECTORY"
    cd "$root/launch" || exit 2
    echo first > "$DATA_DIRECTORY/table"
    start_job --ranks 1 --parity 1 --spares 2 --failure-timeout 10s --checkpoint-interval 200ms \
        --unprotected-directory "$root/unprotected" -- sh -ec 'cp -al "$DATA_DIRECTORY" "$TMPDIR/work"; exec "$0" "$@"' "$model" \
        'echo saved' 'test -e $TMPDIR/start-flag' 'echo waiting >&2; until test -e $TMPDIR/end-flag; do sleep 0.05; done'
    (wait_until grep -q "^saved" ../stderr && touch "$TMPDIR/start-flag" && wait_until grep -q "] waiting$" ../stderr) ||
        { kill_job; exit 2; }
    echo second >> "$DATA_DIRECTORY/table"
    [ -n "${CONTROL:-}" ] || kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
    touch "$TMPDIR/end-flag"
    exit_status=0
    wait "$launcher_pid" || exit_status=$?
    check_value "status $exit_status, data/table: $(xargs < "$DATA_DIRECTORY/table")" 'status 0, data/table: first second'
done
[ "$failure_count" = 0 ]
