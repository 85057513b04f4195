#!/bin/bash
# The rollback for a stall must not end a job without failures whose rank holds a directory that the user has removed.
# CONTROL=1 does not remove it.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
