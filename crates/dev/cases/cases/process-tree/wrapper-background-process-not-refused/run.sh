#!/bin/bash
# A cut is saved while a background process of the wrapper writes a file. CONTROL=1 runs that process in the foreground.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/result_writer.c"
separator='&'
if is_control; then separator=';'; fi
options=(--kill-steps 30 --accept-refusal)
compare_wrapper scratch_file '(for index in $(seq 40); do echo $index; sleep 0.05; done > $SCRATCH_DIRECTORY/forcing.$RANK) '"$separator"'
    $MODEL; wait; cp $SCRATCH_DIRECTORY/forcing.$RANK .' "${options[@]}"
compare_wrapper staged_file ': > log.$RANK; (for index in $(seq 20); do echo $index >> log.$RANK; sleep 0.05; done) '"$separator"'
    $MODEL; wait' "${options[@]}"
exit $((failure_count > 0))
