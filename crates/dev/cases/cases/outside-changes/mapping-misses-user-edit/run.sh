#!/bin/bash
# A shared mapping of an input that is open with O_RDWR misses the user's edit, so the job must roll back before it publishes
# what it has read. CONTROL=1 opens it with O_RDONLY, and must see the edit.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
