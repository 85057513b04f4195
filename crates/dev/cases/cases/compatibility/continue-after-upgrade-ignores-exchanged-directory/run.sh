#!/bin/bash
# The user replaces a directory of inputs in which only release 0.3.0 has written. The next job must read the new input. The
# case removes the records of directories, which that release lacks. CONTROL=1 keeps them.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir -p "$work_directory"/{launch,prepared}/data
cd "$work_directory/launch" || exit 2
variant=restart
echo old > data/restart
echo prepared > ../prepared/data/restart
wait_for_clock_tick
check_job 'echo job > data/restart' ''
[ -n "${CONTROL:-}" ] || rm ../output/.respare/inputs/*.directory || exit 2
wait_for_clock_tick
rm -r data
mv ../prepared/data .
check_job 'cat data/restart' prepared
[ "$failure_count" = 0 ]
