#!/bin/bash
# Epochs are saved while one rank waits in an exchange after 256 calls, makes no MPI call, or has an MPI_Comm_idup pending.
# CONTROL=1 lets that rank wait in MPI_Barrier.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
