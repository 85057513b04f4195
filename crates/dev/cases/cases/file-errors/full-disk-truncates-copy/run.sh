#!/bin/bash
# A program ignores the ENOSPC of a write that is not `write`, and the user then frees space. The job must roll back, and
# write the whole file. CONTROL=1 leaves enough space. Needs root.
source "$(dirname "$0")/../../common/common.sh"
unshare --mount python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
