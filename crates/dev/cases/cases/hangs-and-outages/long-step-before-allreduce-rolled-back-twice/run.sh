#!/bin/bash
# A step of one rank that is only long is rolled back at most once, also if the others wait for it in MPI_Allreduce.
# CONTROL=1 lets the others wait in MPI_Barrier.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
