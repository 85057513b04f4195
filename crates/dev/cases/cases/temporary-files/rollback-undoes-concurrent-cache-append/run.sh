#!/bin/bash
# A rollback must not undo what another process has appended to a file in ~/.cache to which the job appends in every
# step. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
