#!/bin/bash
# Epochs are saved between an MPI_Comm_idup that all ranks have begun and its MPI_Wait.
# CONTROL=1 waits at once.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
