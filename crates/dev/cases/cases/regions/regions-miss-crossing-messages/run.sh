#!/bin/bash
# K7: under regions, traffic that crosses a checkpoint is not refused, and a node kill changes the result.
# CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
