#!/bin/bash
# A rollback must not undo what another process has appended to a temporary file that the job wrote only before the
# resumed epoch. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
