#!/bin/bash
# A Python rank prints its log and calls MPI_Abort. Open MPI's mpiexec gives it a terminal, so every line arrives.
# CONTROL=1 runs Python with -u.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
