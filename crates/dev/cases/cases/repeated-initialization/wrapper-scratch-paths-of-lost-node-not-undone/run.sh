#!/bin/bash
# The scratch paths that the wrapper of a lost node created remain, so the repeated wrapper fails. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/result_writer.c"
options=(--kill-steps 60 --control-without-kills)
compare_wrapper mkdir 'set -e; launch_directory=$PWD; mkdir $SCRATCH_DIRECTORY/$RANK; cd $SCRATCH_DIRECTORY/$RANK
    $MODEL; cp result.$RANK $launch_directory' "${options[@]}"
compare_wrapper append 'echo start >> $SCRATCH_DIRECTORY/log.$RANK
    $MODEL >> $SCRATCH_DIRECTORY/log.$RANK; cp $SCRATCH_DIRECTORY/log.$RANK .' "${options[@]}"
exit $((failure_count > 0))
