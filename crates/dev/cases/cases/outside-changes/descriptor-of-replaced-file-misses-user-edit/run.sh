#!/bin/bash
# A rank replaces a steering file. After its publication, the rank opens it for reading and writing, and reads it after
# a user edit. CONTROL=1 edits the file before the open.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
