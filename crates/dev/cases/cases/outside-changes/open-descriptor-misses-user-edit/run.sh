#!/bin/bash
# K4: a rank opens a steering file for reading and writing, as Fortran does by default, and reads it after a user edit.
# CONTROL=1 edits the file before the open.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
