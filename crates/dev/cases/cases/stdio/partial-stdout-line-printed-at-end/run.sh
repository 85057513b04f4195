#!/bin/bash
# A line that an epoch splits before the first respare_checkpoint call is printed at the end of the job. CONTROL=1 ends the line before that epoch.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_c
argument=partial_line
if is_control; then argument=whole_line; fi
compare_in_place progress --kill-steps "" --command "$model" $argument
exit $((failure_count > 0))
