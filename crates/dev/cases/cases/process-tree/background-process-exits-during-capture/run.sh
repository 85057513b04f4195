#!/bin/bash
# A background process that exits while a cut reads the scratch files is in no image, and neither is its file. CONTROL=1 runs it in the foreground.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
argument=background
if is_control; then argument=foreground; fi
compare_in_place race --timeout 100 --checkpoint-interval 100ms --job-option=--replace-nodes \
    --kill-steps 12,72,132,192,252,312 --kill-delay 0.02 --command "$model" $argument
exit $((failure_count > 0))
