#!/bin/bash
# Before the program, a wrapper stores the name of its mktemp directory outside the launch directory, or after a file's first
# MiB. After the program, it prints the name. The stored name must lead to the results. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
