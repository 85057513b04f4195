#!/bin/bash
# Two jobs each hold a lock until their rank exits. Each wrapper then waits for the other job's lock, and must get it.
# With CONTROL=1 they unlock the first explicitly.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
