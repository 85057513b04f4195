#!/bin/bash
# With regions, a wrapper gets a parameter from a module in an installation of Python, which the user then upgrades. A
# restore must use the first version. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
