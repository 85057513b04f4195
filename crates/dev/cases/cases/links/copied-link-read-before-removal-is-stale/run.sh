#!/bin/bash
# The program hard-links a file, appends to one name, reads the other and removes it. It must read the append, or the job
# must stop. CONTROL=1 keeps both names.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,temporary}
cd "$work_directory/launch" || exit 2
export TMPDIR=$work_directory/temporary
command='echo old > first; ln first second; echo new >> first; cat second; rm second'
[ -z "${CONTROL:-}" ] || command='echo old > first; ln first second; echo new >> first; cat second'
variant=link status=0
timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" "(set -e; $command) || exit 2" \
    > ../stdout 2> ../stderr < /dev/null || status=$?
if [[ $status == [12] ]] && grep -q 'hard link' ../stderr; then echo "RIGHT: the job has stopped"; exit 0; fi
check_value "$status $(xargs < ../stdout)" '0 old new'
[ "$failure_count" = 0 ]
