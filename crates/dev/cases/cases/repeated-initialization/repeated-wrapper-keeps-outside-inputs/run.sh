#!/bin/bash
# A wrapper reads, copies and redirects files outside the launch directory, which the user then edits, removes, adds to or links elsewhere.
# After a
# restore it must keep their first values, and read the edits after the program. With regions, the program that it copies is replaced too.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
