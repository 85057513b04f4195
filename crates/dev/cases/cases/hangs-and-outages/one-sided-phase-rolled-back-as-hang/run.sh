#!/bin/bash
# Ranks that communicate through a window do not hang, and the job must not roll back while others wait for them.
# CONTROL=1 adds a message to each task.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
