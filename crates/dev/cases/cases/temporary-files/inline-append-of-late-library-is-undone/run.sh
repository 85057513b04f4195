#!/bin/bash
# A rank loads 250 libraries with inline system calls, and appends to a temporary file through the last one. After a node failure
# the file must have that line once. CONTROL=1 loads 50.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
