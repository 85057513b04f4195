#!/bin/bash
# To keep a purge from removing them, the user touches all files of a chain: those of the output directory, and then those
# of the launch directory. No content changes, so the third job must continue the chain, or end with status 2.
# CONTROL=1 omits the touch.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant='touch'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
advance='echo $(($(cat restart) + 10)) > new && mv new restart && cat restart'
echo 0 > restart
check_job "$advance" 10
check_job "$advance" 20
[ "$failure_count" = 0 ] || exit 2
wait_for_clock_tick
[ -n "${CONTROL:-}" ] || find ../output . -type f -exec touch {} +
status=0
timeout -s KILL 60 "$respare" run --ranks 1 --output-directory ../output --continue -- "$model" "$advance" \
    < /dev/null &> ../log || status=$?
expected=30; [ $status != 2 ] || expected=20
check_value "$(cat ../output/restart)" "$expected"
[ "$failure_count" = 0 ]
