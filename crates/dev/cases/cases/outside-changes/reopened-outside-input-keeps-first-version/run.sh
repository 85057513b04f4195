#!/bin/bash
# With regions, a repeated wrapper opens a steering file outside the launch directory, and the user edits it in place. After
# a restore, it must read the edit through that descriptor, but not a file that has replaced it. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
