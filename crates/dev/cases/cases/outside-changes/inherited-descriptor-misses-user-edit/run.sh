#!/bin/bash
# A wrapper opens a steering file for reading and writing, and the rank reads the inherited descriptor after a user
# edit. With CONTROL=1 the rank opens the file itself, after the edit.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
