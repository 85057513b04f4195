#!/bin/bash
# A rank opens a steering file for reading and writing, and reads it through a duplicate of the descriptor after a user
# edit. CONTROL=1 edits the file before the open.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
