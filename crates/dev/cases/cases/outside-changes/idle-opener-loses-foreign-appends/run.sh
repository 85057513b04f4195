#!/bin/bash
# Ranks open temporary files with O_APPEND and write nothing. Another process appends before each of two node failures,
# and its lines must stay. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
