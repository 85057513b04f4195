#!/bin/bash
# One background process of the wrapper logs its retries of a lock in a temporary file. Another appends one line to a second
# temporary file and to a log. After a restore the first needs more retries. CONTROL=1 logs no retries.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
