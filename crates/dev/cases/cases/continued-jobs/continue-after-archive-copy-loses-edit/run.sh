#!/bin/bash
# The user changes an input, later edits the published file of that name, and then copies the experiment with `cp -a`, which
# keeps both modification times. The next job must read the edit, or end with status 2. CONTROL=1 omits the copy.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=archive-copy
mkdir -p "$work_directory/original/launch"
cd "$work_directory/original/launch" || exit 2
advance='echo $(cat state) step > new && mv new state && cat state'
echo first-input > state
check_job "$advance" 'first-input step'
[ "$failure_count" = 0 ] || exit 2
wait_for_clock_tick
echo second-input > state
wait_for_clock_tick
echo edit > ../output/state
wait_for_clock_tick
[ -n "${CONTROL:-}" ] || { cp -a .. "$work_directory/copy"; cd "$work_directory/copy/launch"; }
status=0
timeout -s KILL 60 "$respare" run --ranks 1 --output-directory ../output --continue -- "$model" "$advance" \
    < /dev/null &> ../log || status=$?
expected='edit step'; [ $status != 2 ] || expected=edit
check_value "$(cat ../output/state)" "$expected"
[ "$failure_count" = 0 ]
