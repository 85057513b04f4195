#!/bin/bash
# A restore must not continue with another version of a temporary input that is open with MPI-IO, but must accept an equal copy.
# CONTROL=1 delivers only equal copies.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
