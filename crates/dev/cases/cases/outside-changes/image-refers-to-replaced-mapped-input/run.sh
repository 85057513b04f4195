#!/bin/bash
# An image refers to a mapped input that the publication of its own epoch replaces or removes. CONTROL=1 changes no input.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
mkdir "$work_directory/inputs"
echo "initial state" > "$work_directory/inputs/restart"
for variant in replace remove; do
    argument=$variant
    if is_control; then argument=keep; fi
    compare_in_place $variant --input-directory "$work_directory/inputs" --checkpoint-interval 1500ms \
        --kill-steps 52 --kill-delay 0.4 --command "$model" $argument
done
exit $((failure_count > 0))
