#!/bin/bash
# The user changes an input, edits the published file of that name, and restores the output directory from a copy with new
# modification times. The next job must stop, also if the input is new, the file is large, or the last job was killed.
# It must still read the changed input of a file that was not edited. CONTROL=1 copies with `cp -a`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a

for variant in new large killed; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    [ $variant = new ] || echo old | tee edited kept > /dev/null
    command='echo job | tee edited kept > /dev/null'
    [ $variant != large ] || command='(echo job; seq 300000) | tee edited kept > /dev/null'
    if [ $variant = killed ]; then
        start_job --ranks 1 --checkpoint-interval 100ms --output-directory ../output -- "$model" "$command; echo written" false
        wait_until grep -q written ../stderr
        kill_job
        wait_until has_no_agent
    else
        check_job "$command" ''
    fi
    wait_for_clock_tick
    echo new | tee edited kept > /dev/null
    wait_for_clock_tick
    echo own 1<> ../output/edited
    mv ../output ../backup
    cp $copy_option ../backup ../output
    wait_for_clock_tick
    check_stop 'head -n 1 edited' 'both the input .*/edited and the published file'
    cp ../output/edited edited
    check_job 'head -qn 1 edited kept' 'own new'
done
[ "$failure_count" = 0 ]
