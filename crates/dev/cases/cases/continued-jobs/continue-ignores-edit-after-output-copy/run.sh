#!/bin/bash
# The user changes an input, restores the output directory from a copy with new modification times, and then edits the
# published file of that name. The edit could have preceded either, so the next job must stop and say so, and the one after
# it must read the edit once the user has copied it over the input. CONTROL=1 copies with `cp -a`.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a

variant=output-copy
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo old > data
check_job 'echo job > data' ''
echo new > data
wait_for_clock_tick
mv ../output ../backup
cp $copy_option ../backup ../output
wait_for_clock_tick
echo edit > ../output/data
check_stop 'cat data' 'both the input .*/data and the published file'
cp ../output/data data
check_job 'cat data' edit
[ "$failure_count" = 0 ]
