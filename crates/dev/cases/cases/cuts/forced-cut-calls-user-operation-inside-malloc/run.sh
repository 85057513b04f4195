#!/bin/bash
# A forced cut must not call a user operation in the middle of the program, here while it is inside malloc.
# CONTROL=1 has an operation that allocates nothing.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
