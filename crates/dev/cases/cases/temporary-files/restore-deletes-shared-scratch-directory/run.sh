#!/bin/bash
# CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
compile_c
python3 "$case_directory/check.py" "$build_directory" "$model" "$work_directory"
