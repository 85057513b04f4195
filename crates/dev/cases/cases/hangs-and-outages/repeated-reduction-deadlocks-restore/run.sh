#!/bin/bash
# The program relies on the sender of a short MPI_Reduce not waiting. With Open MPI 5, the repeated call waits after a restore.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
