#!/bin/bash
# The program writes through a link to its wrapper's directory from mktemp, which the wrapper then copies.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$case_directory/model.c"
compare_wrapper link 'set -e; directory=$(mktemp -d -p "$SCRATCH_DIRECTORY"); ln -sfn "$directory" "work.$RANK"
    "$MODEL" "work.$RANK"; cp -r "$directory" "results.$RANK"; rm -r "work.$RANK" "$directory"' \
    --kill-steps 60 --control-without-kills
exit $((failure_count > 0))
