#!/bin/bash
# The user edits a published file, runs another job that rewrites it, and then edits the input with the same name. After a `chmod -R` of the
# output directory, the next job must still read that input. CONTROL=1 omits the `chmod`.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant='chmod'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo first > settings
wait_for_clock_tick
check_job 'echo written > settings; cat settings' written
wait_for_clock_tick
echo edited > ../output/settings
check_job 'cat settings; echo rewritten > settings' edited
[ "$failure_count" = 0 ] || exit 2
wait_for_clock_tick
echo second > settings
wait_for_clock_tick
[ -n "${CONTROL:-}" ] || chmod -R g+w ../output
check_job 'cat settings; echo rewritten > settings' second
# If the job in between only reads the edit, both versions have changed.
echo edited > ../output/settings
check_job 'cat settings' edited
echo third > settings
check_stop 'cat settings' 'both the input .*/settings and the published file'
grep 'error' ../stderr || true
[ "$failure_count" = 0 ]
