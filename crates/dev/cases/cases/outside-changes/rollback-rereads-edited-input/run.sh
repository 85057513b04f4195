#!/bin/bash
# The program reads and closes an input, the user edits it, and a rank crashes before the next epoch. The result must have the
# content that the program has read, as in a run without that crash. With CONTROL=1 no rank crashes.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,flags}
cd "$work_directory/launch" || exit 2
echo old > input
start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s --unprotected-directory "$work_directory/flags" -- "$model" \
    'cat input > result; touch ../flags/read' 'test -e ../flags/end'
wait_until test -e ../flags/read
echo new > input
[ -n "${CONTROL:-}" ] || crash_first_rank
touch ../flags/end
wait "$launcher_pid" || exit 2
variant=result
check_value "$(cat result)" old
[ "$failure_count" = 0 ]
