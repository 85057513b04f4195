#!/bin/bash
# The user edits a published file, and afterwards continues in a launch directory that was prepared earlier. Both versions have
# changed, so the job must stop, and read the prepared input once the edit is removed. CONTROL=1 omits the edit.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,prepared}
cd "$work_directory/launch" || exit 2
variant=restart
echo old > restart
echo prepared > ../prepared/restart
check_job 'echo job > restart' ''
wait_for_clock_tick
[ -n "${CONTROL:-}" ] || echo edit > ../output/restart
wait_for_clock_tick
cd ../prepared || exit 2
[ -n "${CONTROL:-}" ] || { check_stop 'cat restart' 'both the input .* and the published file'; rm ../output/restart; }
check_job 'cat restart' prepared
[ "$failure_count" = 0 ]
