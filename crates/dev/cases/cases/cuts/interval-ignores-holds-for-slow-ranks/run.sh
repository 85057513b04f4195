#!/bin/bash
# The automatic interval counts the time for which a cut holds the other ranks, while it waits for two that rarely call MPI.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
