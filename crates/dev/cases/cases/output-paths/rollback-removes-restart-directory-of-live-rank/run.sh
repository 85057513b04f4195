#!/bin/bash
# A rollback removes the restart directory of a surviving rank before it kills that rank, whose writes then fail.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
