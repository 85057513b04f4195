#!/bin/bash
# linkat must name an O_TMPFILE file through /proc/self/fd. No node is killed. CONTROL=1 uses AT_EMPTY_PATH, which needs root.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
compare_in_place linkat --kill-steps "" --command "$model"
exit $((failure_count > 0))
