#!/bin/bash
# The program moves one of two hard links from $TMPDIR while it holds the file open for writing. After the publication it
# appends to the new name. The other name must get the write, or the job must stop. CONTROL=1 closes the file before the move.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,temporary}
cd "$work_directory/launch" || exit 2
export TMPDIR=$work_directory/temporary
command='echo old > "$TMPDIR/first"; ln "$TMPDIR/first" "$TMPDIR/second"; exec 5>> "$TMPDIR/first"; '
[ -z "${CONTROL:-}" ] || command+='exec 5>&-; '
start_job --ranks 1 --checkpoint-interval 200ms --failure-timeout 5s -- "$model" "$command"'mv "$TMPDIR/first" result' \
    'test -e ../release' '(echo new >> result) || exit 2'
wait_until test -e result
wait_until has_event_count "$event_log" epoch_saved $(($(grep -c epoch_saved "$event_log") + 3))
touch ../release
variant=link status=0
wait "$launcher_pid" || status=$?
if [[ $status == [12] ]] && grep -q 'hard link' ../stderr; then echo "RIGHT: the job has stopped"; exit 0; fi
check_value "$status $(xargs < result), $(xargs < "$TMPDIR/second")" '0 old new, old new'
[ "$failure_count" = 0 ]
