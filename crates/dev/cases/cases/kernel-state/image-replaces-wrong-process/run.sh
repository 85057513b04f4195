#!/bin/bash
# The image replaces the first process with the executable and arguments of the rank. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
options=(--kill-steps 60 --control-without-kills --accept-refusal)
compare_in_place fork "${options[@]}" --command "$model" fork
compare_wrapper serial_phase 'PHASE=prepare $MODEL; $MODEL' "${options[@]}"
exit $((failure_count > 0))
