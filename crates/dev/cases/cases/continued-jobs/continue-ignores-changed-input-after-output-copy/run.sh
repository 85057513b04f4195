#!/bin/bash
# The user changes one input of a chain and adds another, and then restores the output directory from a copy with new
# modification times. The next job must read those inputs, and the published files of the other names. A later edit of a
# published file stops the job, until the user removes the changed input. CONTROL=1 copies with `cp -a`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a

for variant in output-copy output-and-launch-copy unpublished-change; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo old | tee changed kept > /dev/null
    check_job 'echo job | tee added changed kept > result' ''
    wait_for_clock_tick
    echo new | tee added changed > /dev/null
    # This job opens the new inputs for writing, and publishes neither.
    [ $variant != unpublished-change ] || check_job ': 3<> added 4<> changed' ''
    wait_for_clock_tick
    if [ $variant = output-and-launch-copy ]; then cp $copy_option . ../copy; cd ../copy || exit 2; wait_for_clock_tick; fi
    mv ../output ../backup
    cp $copy_option ../backup ../output
    wait_for_clock_tick
    check_job 'cat added changed kept result' 'new new job job'
    check_job 'cat added changed kept result; echo job > added' 'new new job job'
    wait_for_clock_tick
    echo edit > ../output/changed
    wait_for_clock_tick
    # A job that has opened the new input for writing has recorded it, so only the published file has changed.
    [ $variant = unpublished-change ] || { check_stop 'cat changed' 'both the input .* and the published file'; rm changed; }
    check_job 'cat added changed' 'job edit'
    mv ../output ../second-backup
    cp $copy_option ../second-backup ../output
    wait_for_clock_tick
    check_job 'cat added kept result' 'job job job'
done
[ "$failure_count" = 0 ]
