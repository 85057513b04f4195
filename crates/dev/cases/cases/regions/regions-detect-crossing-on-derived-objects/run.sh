#!/bin/bash
# Under regions, a window's epoch that crosses a checkpoint must be refused, and so must a late and an early message with
# one tag on communicators from MPI_Comm_idup, MPI_Comm_create_group or MPI_Intercomm_create. The same calls must be
# accepted if they complete within their step.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
