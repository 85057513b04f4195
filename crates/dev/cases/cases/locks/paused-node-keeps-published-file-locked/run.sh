#!/bin/bash
# A node pauses while its rank holds a lock. The restored rank must get that lock again. CONTROL=1 kills the node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
