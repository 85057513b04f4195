#!/bin/bash
# With regions, a rank reads its history after respare_restore, through a descriptor that it opened before that call.
# CONTROL=1 opens it after the call.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_c -Wall || exit 2
if is_control; then variant=control; else variant=early; fi
output=$(compare_wrapper history 'exec "$MODEL" '$variant --job-option=--snapshot=regions --kill-steps 60)
echo "$output"
case $output in *": RIGHT "*) exit 0 ;; *"SILENTLY WRONG"*) exit 1 ;; *) exit 2 ;; esac
