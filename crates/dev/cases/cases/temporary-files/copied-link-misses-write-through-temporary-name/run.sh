#!/bin/bash
# The program hard-links an output into $TMPDIR, and appends to that name. The output must get the write, or the job
# must stop. CONTROL=1 makes a symbolic link.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,temporary}
cd "$work_directory/launch" || exit 2
export TMPDIR=$work_directory/temporary
command='echo old > result; ln result "$TMPDIR/alias"; echo new >> "$TMPDIR/alias"; cat result'
[ -z "${CONTROL:-}" ] || command='echo old > result; ln -s "$PWD/result" "$TMPDIR/alias"; echo new >> "$TMPDIR/alias"; cat result'
variant=link status=0
timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" "(set -e; $command) || exit 2" \
    > ../stdout 2> ../stderr < /dev/null || status=$?
if [[ $status == [12] ]] && grep -q 'hard link' ../stderr; then echo "RIGHT: the job has stopped"; exit 0; fi
check_value "$status $(xargs < ../stdout)" '0 old new'
[ "$failure_count" = 0 ]
