#!/bin/bash
# Scratch files that the wrapper created and the rank removed exist again after a restore. CONTROL=1 removes fewer than 256.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
export TASKS_PER_STEP=6
if is_control; then TASKS_PER_STEP=1; fi
compare_wrapper task_queue 'mkdir -p $SCRATCH_DIRECTORY/$RANK/{pending,done}; cd $SCRATCH_DIRECTORY/$RANK
    (cd pending; touch $(seq 1000 2439)); $MODEL' --kill-steps 140
exit $((failure_count > 0))
