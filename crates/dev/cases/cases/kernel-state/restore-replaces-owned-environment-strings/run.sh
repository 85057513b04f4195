#!/usr/bin/env bash
# A program that has allocated the strings of `environ` must be able to free them after a restore, and its
# children must get the variables of the new generation. With CONTROL=1 it does not free them.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
compare_in_place staged --kill-steps 20 --command "$model"
compare_in_place many-variables --kill-steps 20 --command "$model" 600
compare_in_place unstaged --kill-steps 20 --job-option=--no-stage-relative-paths --command "$model"
exit $((failure_count > 0))
