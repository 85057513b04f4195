#!/bin/bash
# Of two jobs with different launch directories, only one may succeed with mkdir on a path. With CONTROL=1 both have the
# same launch directory.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
