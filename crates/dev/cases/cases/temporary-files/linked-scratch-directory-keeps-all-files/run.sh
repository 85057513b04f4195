#!/bin/bash
# A wrapper and its program use a directory from mktemp both directly and through a link.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/argument_appender.c"
prefix='set -e; directory=$(mktemp -d -p "$SCRATCH_DIRECTORY"); link=$PWD/work.$RANK; result=$PWD/result.$RANK
    echo direct > $directory/input; ln -s $directory $link; echo linked > $link/settings'
compare_wrapper both_paths "$prefix"'; $MODEL 160 $link/linked $directory/direct
    cp -r $directory $result; cat $link/* > $result/all; rm -r $link $directory' --kill-steps 30,80
compare_wrapper working_directory "$prefix"'; cd $directory; $MODEL 160 direct
    cat ./* > $result; cd /; rm -r $link $directory' --kill-steps 30,80
exit $((failure_count > 0))
