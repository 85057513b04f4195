#!/bin/bash
# A restart writer appends buffered records to a new log without O_APPEND, as Fortran does, and a line with the path of its
# restart file. The log must keep all records. No node fails. With CONTROL=1 that line has no path.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
