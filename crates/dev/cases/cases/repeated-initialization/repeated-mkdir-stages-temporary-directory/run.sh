#!/bin/bash
# CONTROL=1 omits -p, with the same node kill.
source "$(dirname "$0")/../../common/common.sh"
compile_c
python3 "$case_directory/check.py" "$build_directory" "$model" "$work_directory"
