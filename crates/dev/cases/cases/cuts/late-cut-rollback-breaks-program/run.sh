#!/bin/bash
# The rollback for a stall must not change the result of a job without failures. CONTROL=1 has no stall.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
