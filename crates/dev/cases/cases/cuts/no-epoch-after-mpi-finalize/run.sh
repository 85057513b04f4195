#!/bin/bash
# Epochs are saved while rank 0 writes its restart after MPI_Finalize.
# CONTROL=1 writes it before MPI_Finalize.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
