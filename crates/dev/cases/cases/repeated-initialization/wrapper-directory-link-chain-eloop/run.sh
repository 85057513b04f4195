#!/bin/bash
# Each restore adds a symbolic link to the path of the mktemp directory of the wrapper, and the 41st exceeds the limit. CONTROL=1 uses a constant name.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/argument_appender.c"
create_directory='$(mktemp -d -p $SCRATCH_DIRECTORY)'
if is_control; then create_directory='$(mkdir -p $SCRATCH_DIRECTORY/$RANK; echo $SCRATCH_DIRECTORY/$RANK)'; fi
compare_wrapper restores "set -e; run_directory=$create_directory"'; $MODEL 800 $run_directory/result
    cp $run_directory/result result.$RANK' --timeout 100 --checkpoint-interval 40ms --kill-delay 0.01 \
    --job-option=--replace-nodes --kill-steps "$(seq -s, 10 15 700)"
exit $((failure_count > 0))
