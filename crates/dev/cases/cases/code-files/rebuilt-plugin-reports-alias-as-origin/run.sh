#!/bin/bash
# The user rebuilds a plugin, and a node is killed. The plugin finds an optional library through $ORIGIN in the argument of
# dlopen, and an optional file through dlinfo. CONTROL=1 rebuilds nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
