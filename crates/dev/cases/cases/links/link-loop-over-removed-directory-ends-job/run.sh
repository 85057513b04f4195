#!/bin/bash
# A link to itself takes the name of a directory that was removed in the same epoch. With CONTROL=1 the link only dangles.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$case_directory/model.c"
export LINK_TARGET=data
if is_control; then LINK_TARGET=missing; fi
compare_wrapper loop 'set -e; mkdir "data.$RANK"; echo 1 > "data.$RANK/file"; mv "data.$RANK" "archive.$RANK"
    ln -s "$LINK_TARGET.$RANK" "data.$RANK"; "$MODEL" .; rm "data.$RANK"' --kill-steps ''
exit $((failure_count > 0))
