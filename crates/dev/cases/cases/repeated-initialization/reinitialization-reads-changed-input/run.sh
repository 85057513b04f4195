#!/bin/bash
# K8: under regions, the repeated initialization reads an input that the program has rewritten or the user has edited.
# CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
