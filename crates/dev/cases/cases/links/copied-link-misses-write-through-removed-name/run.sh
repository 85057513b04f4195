#!/bin/bash
# The program hard-links a file, removes the name that it holds open, and writes through that descriptor. The other name
# must get the write. CONTROL=1 removes the other name instead.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,temporary}
cd "$work_directory/launch" || exit 2
export TMPDIR=$work_directory/temporary
command='echo old > first; ln first second; exec 5>> first; rm first; echo new >&5; cat second'
[ -z "${CONTROL:-}" ] || command='echo old > first; ln first second; exec 5>> first; rm second; echo new >&5; cat first'
variant=link status=0
timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" "(set -e; $command) || exit 2" \
    > ../stdout 2> ../stderr < /dev/null || status=$?
check_value "$status $(xargs < ../stdout), $(cat ./* | xargs)" '0 old new, old new'
[ "$failure_count" = 0 ]
