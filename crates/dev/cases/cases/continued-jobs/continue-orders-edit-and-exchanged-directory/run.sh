#!/bin/bash
# Between the jobs of a chain, the user replaces a directory of inputs and edits a published file. The next job must stop
# in either order, and then read the version that the user has kept. Without an edit, it must read the input of a name that had none before. CONTROL=1 also touches each new input.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

edit_output() { wait_for_clock_tick; echo edit > ../output/data/inner/first; wait_for_clock_tick; }

for variant in edit-after-rename edit-before-rename edit-and-other-launch killed-edit-and-other-launch no-previous-input; do
    mkdir -p "$work_directory/$variant"/{launch,prepared/data/inner}
    cd "$work_directory/$variant/launch" || exit 2
    [ $variant = no-previous-input ] || { mkdir -p data/inner; echo old | tee data/inner/{first,second} > /dev/null; }
    echo prepared | tee ../prepared/data/inner/{first,second} > /dev/null
    command='mkdir -p data/inner; echo job | tee data/inner/first > data/inner/second; touch ready'
    if [[ $variant = killed-* ]]; then
        start_job --ranks 1 --output-directory ../output --checkpoint-interval 200ms -- "$model" "$command" false
        wait_until test -e ../output/ready
        kill_job
    else
        check_job "$command" ''
    fi
    [ $variant != edit-before-rename ] || edit_output
    if [[ $variant = *other-launch ]]; then cd ../prepared || exit 2; else rm -rf data; mv ../prepared/data .; fi
    [ -z "${CONTROL:-}" ] || touch data/inner/*
    expected=prepared
    case $variant in edit-after-rename | *other-launch) edit_output; expected=edit ;; esac
    if [ $variant != no-previous-input ]; then
        check_stop 'cat data/inner/first' 'both the input .* and the published file'
        if [ $expected = edit ]; then rm data/inner/first; else rm ../output/data/inner/first; fi
    fi
    check_job 'cat data/inner/first data/inner/second; touch data/inner/third' "$expected prepared"
    check_job 'cat data/inner/first data/inner/second; echo next > data/inner/second' "$expected prepared"
    check_job 'cat data/inner/first data/inner/second' "$expected next"
done
[ "$failure_count" = 0 ]
