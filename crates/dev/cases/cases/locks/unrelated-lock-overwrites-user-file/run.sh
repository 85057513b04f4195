#!/bin/bash
# The program takes an unrelated lock, and writes a file with mode "w+" without reading it. The user then writes that file. Either
# the user's version must last, or the job must fail. CONTROL=1 takes no lock.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch" "$work_directory/flags"
cd "$work_directory/launch" || exit 2
touch other.lock
echo old > namelist
lock_command='flock other.lock true'; [ -z "${CONTROL:-}" ] || lock_command=true
start_job --ranks 1 --checkpoint-interval never --failure-timeout 10s --unprotected-directory "$work_directory/flags" -- "$model" \
    "$lock_command"'; python3 -c "open(\"namelist\", \"w+\").write(\"defaults\")"; touch ../flags/written' 'test -e ../flags/edited'
wait_until test -e ../flags/written
echo edit of the user > namelist
touch ../flags/edited
job_status=0
wait "$launcher_pid" || job_status=$?
echo "the job has status $job_status"
variant=namelist
check_value "$(cat namelist)" "edit of the user"
[ "$failure_count" = 0 ]
