#!/bin/bash
# A restore arms an ITIMER_PROF that was disarmed with a nonzero it_interval. CONTROL=1 clears it_interval too.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
argument=keep_interval
if is_control; then argument=clear_interval; fi
compare_in_place timer --kill-steps 60 --command "$model" $argument
exit $((failure_count > 0))
