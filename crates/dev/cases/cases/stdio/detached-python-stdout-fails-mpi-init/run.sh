#!/bin/bash
# A Python rank wraps the detached buffer of its stdout, and sets an exception hook that exits, before MPI_Init.
# CONTROL=1 does not detach the buffer.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
