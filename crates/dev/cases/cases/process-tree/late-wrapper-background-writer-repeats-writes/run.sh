#!/bin/bash
# A background process of the wrapper appends one line to a log once it gets a lock. In the repeated wrapper, it gets
# the lock only after the restore. The log must have one line. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
