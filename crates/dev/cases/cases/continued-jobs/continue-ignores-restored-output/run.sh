#!/bin/bash
# After the first job of a chain, the user saves its restart with `cp -p`, and tries another input. Its result is bad, so the
# user copies the saved restart back to the output directory. That is the later change, so the third job must read it.
# CONTROL=1 copies it back without its modification time.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=restored-output
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
advance='echo $(cat restart) step > new && mv new restart && cat restart'
echo spin-up > restart
check_job "$advance" 'spin-up step'
cp -p ../output/restart ../backup
wait_for_clock_tick
echo perturbed > restart
check_job "$advance" 'perturbed step'
[ "$failure_count" = 0 ] || exit 2
wait_for_clock_tick
if [ -n "${CONTROL:-}" ]; then cp ../backup ../output/restart; else cp -p ../backup ../output/restart; fi
check_job "$advance" 'spin-up step step'
[ "$failure_count" = 0 ]
