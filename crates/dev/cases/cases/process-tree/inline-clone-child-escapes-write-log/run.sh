#!/bin/bash
# K6: a child from an inline clone, which nobody awaits, writes to an open output. A node kill loses those writes.
# CONTROL=1 uses fork of glibc.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
