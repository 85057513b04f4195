#!/bin/bash
# A rank polls a steering file through one descriptor that is open for reading and writing. Each read must see the
# user's latest edit, also within one second of the previous read. CONTROL=1 reopens the file for each read.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
