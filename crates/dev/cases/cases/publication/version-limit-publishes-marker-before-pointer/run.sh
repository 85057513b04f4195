#!/bin/bash
# K2: ready markers and their pointer file are published out of order, past the version limit of an epoch or after a mapped write.
# CONTROL=1 renames the pointer 400 times in place of 14,000.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
