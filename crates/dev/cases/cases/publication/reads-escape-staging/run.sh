#!/bin/bash
# K5: several kinds of lookup miss the unpublished files of the job, without any failure. CONTROL=1 uses stat of glibc.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
