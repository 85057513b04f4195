#!/bin/bash
# The undo log keeps a lost write to an existing file in /dev/shm, if it went through a mapping. CONTROL=1 uses pwrite.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
segment=$(mktemp /dev/shm/respare-case.XXXXXX)
trap 'rm -rf "$work_directory" "$segment"' EXIT
argument=mapping
if is_control; then argument=pwrite; fi
compare_in_place counter --reset-command "printf 0 > $segment; sleep 0.1" --checkpoint-interval 10s \
    --kill-text "has incremented" 100 --command "$model" $argument "$segment"
exit $((failure_count > 0))
