#!/bin/bash
# The user replaces, renames or removes the program, a library, a plugin and two scripts, and then two nodes are killed
# in turn. The job must finish with the first versions. In the variant "early", a library is replaced before the first epoch.
# CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
