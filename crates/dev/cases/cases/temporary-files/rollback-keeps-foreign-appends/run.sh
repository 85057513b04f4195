#!/bin/bash
# Two ranks append to temporary files in several ways, and so does another process before each of two node failures.
# Every line of the job must remain once, and so must the other process's. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
