#!/bin/bash
# The wrapper names the output with $$, renames its directory after the program, and then reads the output.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified || exit 2
output=$(compare_wrapper rename 'mkdir -p "running$RANK"; "$MODEL" "running$RANK/output.$$"; mv "running$RANK" "finished$RANK"
    cat "finished$RANK/output.$$" > "result$RANK"; rm -r "finished$RANK"' --kill-steps 60 --control-without-kills)
echo "$output"
case $output in *": RIGHT "*) exit 0 ;; *"SILENTLY WRONG"*) exit 1 ;; *) exit 2 ;; esac
