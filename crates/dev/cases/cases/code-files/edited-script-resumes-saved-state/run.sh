#!/bin/bash
# With regions, the user replaces a wrapper script in a temporary directory with one that sets another parameter, and
# then a node is killed. The new value must not apply to the saved state. A refusal that names the script is accepted.
# CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
