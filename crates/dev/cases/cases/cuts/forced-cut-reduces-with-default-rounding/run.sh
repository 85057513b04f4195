#!/bin/bash
# A nonblocking sum that a forced cut advances must use the floating-point mode of the program.
# CONTROL=1 keeps the default mode.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
