#!/bin/bash
# The restart read directory must equal the write directory. CONTROL=1 has no empty subdirectory and reads no mode.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_c
compare_in_place restart_files --job-option=--snapshot=regions --kill-steps 60 --command "$model"
exit $((failure_count > 0))
