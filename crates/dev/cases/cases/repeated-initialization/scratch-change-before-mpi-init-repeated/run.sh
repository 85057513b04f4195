#!/bin/bash
# A restart from the beginning must undo a change of an existing scratch file. CONTROL=1 makes the change after MPI_Init.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
variant=before
if is_control; then variant=after; fi
compare_in_place "$variant" --ranks 1 --checkpoint-interval never --kill-text "step 50" 50 \
    --reset-command 'mkdir -p "$SCRATCH_DIRECTORY"; echo 4 > "$SCRATCH_DIRECTORY/segment"' --command "$model" "$variant"
exit $((failure_count > 0))
