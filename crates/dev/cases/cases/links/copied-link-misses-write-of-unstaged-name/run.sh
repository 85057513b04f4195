#!/bin/bash
# The program hard-links a file, and one name is in $TMPDIR, or moves there or back. After a write to one name, it reads the
# other. That must have the write, or the job must stop. CONTROL=1 writes before the link, which must not stop the job.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

# check_link VARIANT COMMAND
check_link() {
    local status=0 writer='echo old > first; append() { echo new; }'
    [ -z "${CONTROL:-}" ] || writer='echo old new > first; append() { :; }'
    variant=$1
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    TMPDIR=$(mktemp -d "$work_directory/temporary.XXXX") timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- \
        "$model" "(set -e; $writer; alias=\$TMPDIR/alias; $2) || exit 2" > ../stdout 2> ../stderr < /dev/null || status=$?
    if [[ -z ${CONTROL:-} && $status == [12] ]] && grep -q 'hard link' ../stderr; then echo "$variant: RIGHT: the job has stopped"; return; fi
    check_value "$status $(xargs < ../stdout)" '0 old new'
}

check_link 'written and removed' 'ln first $alias; append >> $alias; rm $alias; cat first'
check_link 'read and removed' 'ln first $alias; append >> first; cat $alias; rm $alias'
check_link 'moved out' 'ln first second; mv second $alias; append >> $alias; cat first'
check_link 'moved in' 'ln first $alias; mv $alias second; append >> second; cat first'
check_link 'renamed there' 'ln first $alias; mv $alias $alias.2; append >> $alias.2; cat first'
check_link 'removed while open' 'ln first second; exec 5>> second; mv second $alias; rm $alias; append >&5; cat first'
[ "$failure_count" = 0 ]
