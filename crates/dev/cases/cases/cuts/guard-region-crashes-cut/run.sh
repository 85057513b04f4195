#!/bin/bash
# A cut reads a page of MADV_GUARD_INSTALL (Linux 6.13) and faults. CONTROL=1 creates the guard with mprotect.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
ulimit -c 0
argument=madvise
if is_control; then argument=mprotect; fi
compare_in_place guard --kill-steps "" --command "$model" $argument
exit $((failure_count > 0))
