#!/bin/bash
# The timeout for a hung rank is four times the longest pause so far, also after a node failure.
# CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
