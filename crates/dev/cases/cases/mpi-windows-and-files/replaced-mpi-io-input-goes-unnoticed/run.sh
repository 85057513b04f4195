#!/bin/bash
# A restore must not continue with another version of an input that is open with MPI-IO.
# CONTROL=1 does not replace the input.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
