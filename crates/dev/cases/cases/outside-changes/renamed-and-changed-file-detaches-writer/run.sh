#!/bin/bash
# A process outside the job holds a log open, which the program changes and renames in one epoch. That process's next line
# must reach the renamed file. CONTROL=1 only renames the log.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
