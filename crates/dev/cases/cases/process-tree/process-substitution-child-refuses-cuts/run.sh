#!/bin/bash
# A wrapper script passes stdin by process substitution. CONTROL=1 uses a pipeline.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
script='$MODEL < <(echo 3); exit $?'
if is_control; then script='echo 3 | $MODEL; exit $?'; fi
compare_wrapper stdin "$script" --kill-steps 60
exit $((failure_count > 0))
