#!/bin/bash
# The first job of a chain publishes `forcing` with `cp -p`, so that file has a time before the chain's start. The user then
# delivers an input of that name: an archived one with its time, or a new one, followed by a `cp -a` of the experiment. The
# next job must read that input. With CONTROL=1, the first job uses `cp` without -p.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
copy_option=-p; [ -z "${CONTROL:-}" ] || copy_option=
for variant in archived-input copied-experiment; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo default > forcing.default
    echo delivered > ../archived
    touch --date '1 day ago' forcing.default
    touch --date '2 days ago' ../archived
    check_job "cp $copy_option forcing.default forcing; cat forcing" default
    wait_for_clock_tick
    if [ $variant = archived-input ]; then
        cp -p ../archived forcing
    else
        echo delivered > forcing
        mkdir ../copy
        for name in launch output; do wait_for_clock_tick; cp -a ../$name ../copy; done
        cd ../copy/launch || exit 2
    fi
    check_job 'cat forcing' delivered
done
[ "$failure_count" = 0 ]
