#!/bin/bash
# K10: MPI_DOUBLE_INT in an MPI_Win_allocate window of Open MPI gives other data than under mpiexec, without any failure.
# CONTROL=1 puts both ranks on one worker.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
