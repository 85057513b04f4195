#!/bin/bash
# A rank updates existing temporary files only with inline system calls, and another process writes other bytes of them.
# Each of two rollbacks must undo exactly the rank's writes. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
