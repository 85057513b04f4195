#!/bin/bash
# With regions in blocking mode, rank 1 receives in each step a message that rank 0 sends after its checkpoint call. The job
# must end with that cause. CONTROL=1 uses background mode.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
