#!/bin/bash
# An inner script without a #! line has a trap for USR1, which a stop signal must run.
# CONTROL=1 adds that line.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
