#!/bin/bash
# K28: Fortran code that dlopen loads under Open MPI faults if MPI_Op_create is its first MPI call.
# CONTROL=1 calls MPI_Comm_rank first.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
