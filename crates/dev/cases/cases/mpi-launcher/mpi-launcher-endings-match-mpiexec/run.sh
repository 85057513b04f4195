#!/bin/bash
# With --mpi-launcher and either kind of snapshot, MPI_APPNUM is the program's position, and MPI_Abort ends the job
# with its code and output, without a rollback.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
