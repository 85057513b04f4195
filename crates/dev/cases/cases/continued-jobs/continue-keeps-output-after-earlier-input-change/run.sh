#!/bin/bash
# An input must not hide a file that a job has written after the user's edit or touch of that input, or whose record a purge has removed.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=restart
mkdir "$work_directory"/{launch,signals}
cd "$work_directory/launch" || exit 2
echo first | tee edited touched > purged
start_job --ranks 1 --output-directory ../output --unprotected-directory ../signals -- "$model" \
    'echo early | tee edited touched purged added > ../signals/written' 'test -e ../signals/changed' 'echo late | tee edited touched purged > added'
wait_until test -s ../signals/written
echo second | tee edited > added
touch touched
wait_for_clock_tick
touch ../signals/changed
wait "$launcher_pid" || exit 2
check_job 'cat edited touched purged added' 'late late late late'
find ../output/.respare/inputs -type l ! -name '*.*' ! -name since -delete
check_job 'cat purged' late
[ "$failure_count" = 0 ]
