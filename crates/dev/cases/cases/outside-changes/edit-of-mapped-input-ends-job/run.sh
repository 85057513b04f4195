#!/bin/bash
# A shared mapping of an input that is open with O_RDWR must show the user's edit. CONTROL=1 opens it with O_RDONLY.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
