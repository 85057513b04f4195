#!/bin/bash
# A long collective that all members have entered is no stall, also if some have left it.
# CONTROL=1 uses MPI_Allreduce, which no member leaves early.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
