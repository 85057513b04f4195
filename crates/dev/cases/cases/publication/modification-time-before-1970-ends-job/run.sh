#!/bin/bash
# A file that the job uses has a modification time before 1970. The job must save epochs and survive a kill.
# CONTROL=1 sets a time in 1971.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
