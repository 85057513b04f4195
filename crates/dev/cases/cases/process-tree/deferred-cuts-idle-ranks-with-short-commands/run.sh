#!/bin/bash
# No fault. Two ranks loop over commands of different lengths. With the automatic interval, cuts must take under 5% of the
# time of the rank with the short ones. CONTROL=1 takes no checkpoints.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
