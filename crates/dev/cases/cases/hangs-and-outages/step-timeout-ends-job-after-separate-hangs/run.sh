#!/bin/bash
# With --step-timeout, a message is lost three times, and epochs save new steps in between. Each rollback cures the hang.
# CONTROL=1 loses it twice.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
