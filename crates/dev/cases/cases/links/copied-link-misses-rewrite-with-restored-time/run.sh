#!/bin/bash
# The program hard-links a file, rewrites one name with the same length, and restores its time. The other name must get
# the write, or the job must stop. CONTROL=1 makes a symbolic link.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,temporary}
cd "$work_directory/launch" || exit 2
export TMPDIR=$work_directory/temporary
command='echo old > first; touch -d @1000 first; ln first second; echo new > first; touch -d @1000 first; cat second'
[ -z "${CONTROL:-}" ] || command='echo old > first; ln -s first second; echo new > first; touch -d @1000 first; cat second'
variant=link status=0
timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" "(set -e; $command) || exit 2" \
    > ../stdout 2> ../stderr < /dev/null || status=$?
if [[ $status == [12] ]] && grep -q 'hard link' ../stderr; then echo "RIGHT: the job has stopped"; exit 0; fi
check_value "$status $(xargs < ../stdout)" '0 new'
[ "$failure_count" = 0 ]
