#!/bin/bash
# The user touches the first restart of a chain, which stays in the launch directory. The next job must continue from the
# published restart, as in a plain run, or end with status 2. CONTROL=1 omits the touch.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
variant=restart
advance='echo $(($(cat restart) + 10)) > new && mv new restart && cat restart'
echo 0 > restart
check_job "$advance" 10
[ "$failure_count" = 0 ] || exit 2
wait_for_clock_tick
[ -n "${CONTROL:-}" ] || touch restart
status=0
timeout -s KILL 60 "$respare" run --ranks 1 --output-directory ../output --continue -- "$model" "$advance" \
    < /dev/null &> ../log || status=$?
[ $status = 2 ] || check_value "$(cat ../output/restart)" 20
[ "$failure_count" = 0 ]
