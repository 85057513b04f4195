#!/bin/bash
# Before the first checkpoint call, a cut in an MPI call folds an output path, which the program then opens without O_APPEND.
# CONTROL=1 opens it with O_APPEND.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
