#!/bin/bash
# Two agents get one broadcast, and the calendar clock of one is 3 s ahead. CONTROL=1 omits the offset.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
