#!/bin/bash
# The user touches the first restart of a chain, which stays in the launch directory, or copies its content onto it. Nothing
# tells which, so the next job must stop and name both files. Each of its two remedies must work. CONTROL=1 omits the touch.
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
if [ -z "${CONTROL:-}" ]; then
    touch restart
    check_stop "$advance" 'the input .*/restart has a new modification time.*output/restart'
    rm ../output/restart
    check_job "$advance" 10
    wait_for_clock_tick
    echo 0 > restart
    check_stop "$advance" 'the input .*/restart has a new modification time.*output/restart'
    rm restart
fi
check_job "$advance" 20
# The same holds for a directory that is replaced with a copy without times.
mkdir data
echo 0 > data/restart
check_job "cd data; $advance" 10
wait_for_clock_tick
cp -r data copy && rm -r data && mv copy data
check_stop "cd data; $advance" 'the input .*/data/restart has a new modification time'
[ "$failure_count" = 0 ]
