#!/bin/bash
# A rank that hangs once is rolled back to an epoch before its hang, also if another component runs on for a while.
# CONTROL=1 makes the other component wait at once.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
