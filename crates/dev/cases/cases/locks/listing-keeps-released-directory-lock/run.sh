#!/bin/bash
# The program locks a directory, adds a file whose name is not the last one, lists it through a duplicate of the descriptor, and
# unlocks it. No node fails. CONTROL=1 adds the last name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
