#!/bin/bash
# A restart from the beginning must undo a change that the program made before MPI_Init to an existing scratch file of 5
# MiB. With CONTROL=1 the file has 1 MiB.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
export SCRATCH_FILE_SIZE=5M
if is_control; then SCRATCH_FILE_SIZE=1M; fi
compare_in_place before --ranks 1 --checkpoint-interval never --kill-text "step 50" 50 \
    --reset-command 'mkdir -p "$SCRATCH_DIRECTORY" && cd "$SCRATCH_DIRECTORY" && echo 4 > segment &&
        head -c "$SCRATCH_FILE_SIZE" /dev/zero >> segment' --command "$model"
exit $((failure_count > 0))
