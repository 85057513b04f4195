#!/bin/bash
# Epochs are saved while rank 0 writes a file with independent MPI-IO calls, and the others wait in MPI_File_close.
# CONTROL=1 writes with pwrite.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
