#!/bin/bash
# After mlock or madvise on a stack buffer, the restored main stack cannot grow. CONTROL=1 makes neither call.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
ulimit -c 0
for variant in mlock dontfork; do
    argument=$variant
    if is_control; then argument=none; fi
    compare_in_place $variant --kill-steps 60 --command "$model" $argument
done
exit $((failure_count > 0))
