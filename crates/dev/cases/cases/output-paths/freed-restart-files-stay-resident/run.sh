#!/bin/bash
# After recoveries, a surviving worker's agent keeps 3 or 4 copies of its restart files resident in place of 2.
# CONTROL=1 saves as many epochs without a failure.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
