#!/bin/bash
# With regions, the program writes through a link to a directory from mktemp, in which its wrapper has stored files.
# Its first write is in step FIRST_STEP, which by default follows the restores.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_c -Wall || exit 2
first_step=${FIRST_STEP:-230}
compare_wrapper "step_$first_step" 'set -e; directory=$(mktemp -d -p "$SCRATCH_DIRECTORY"); ln -s $directory work.$RANK
    mkdir $directory/input; echo header | tee $directory/input/mesh > $directory/history
    $MODEL '"$first_step"' work.$RANK/history; cp -r $directory result.$RANK; rm -r work.$RANK $directory' \
    --job-option=--snapshot=regions
exit $((failure_count > 0))
