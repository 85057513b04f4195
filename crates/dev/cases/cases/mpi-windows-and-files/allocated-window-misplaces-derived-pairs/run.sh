#!/bin/bash
# MPI_Get_accumulate with a contiguous datatype of MPI_DOUBLE_INT on an MPI_Win_allocate window of Open MPI 4.1 must
# give the same data as under mpiexec. CONTROL=1 puts both ranks on one worker.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
