#!/bin/bash
# Epochs are saved while a rank alternates between short commands and computation, without MPI calls.
# CONTROL=1 calls MPI_Iprobe between the commands.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
