#!/bin/bash
# A signal to `respare verify` must end its run, and restore the user's temporary file to which the program has
# appended. With CONTROL=1 only the rank gets a signal, which fails the run.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
path=$TMPDIR/history.txt
is_rank_running() { grep -qs . "/proc/$rank_pid/cmdline"; }
is_undone() { ! is_rank_running && [ "$(cat "$path")" = original ]; }

# interrupt_verify SIGNAL VERIFY_OPTIONS...
interrupt_verify() {
    echo original > "$path"
    "$respare" verify "${@:2}" -- "$model" "$path" < /dev/null > ../report 2>&1 &
    local verify_pid=$! deadline
    wait_until grep -q pid "$path"
    rank_pid=$(sed -n 's/^pid //p' "$path")
    if [ -n "${CONTROL:-}" ]; then kill -USR1 "$rank_pid"; else kill "-$1" "$verify_pid"; fi
    wait "$verify_pid" 2> /dev/null || true
    deadline=$((SECONDS + 20))
    while [ "$1" = KILL ] && ((SECONDS < deadline)) && ! is_undone; do sleep 0.05; done
    if is_undone; then echo "$*: RIGHT"; return; fi
    echo "$*: WRONG: line_count=$(wc -l < "$path"), expected 1"
    if is_rank_running; then echo "the rank still runs"; kill -USR1 "$rank_pid"; fi
    failure_count=$((failure_count + 1))
}
interrupt_verify TERM --method kill
interrupt_verify KILL --method kill
interrupt_verify INT --method step --snapshot regions --keep ../kept --unprotected-directory "$TMPDIR"
exit $((failure_count > 0))
