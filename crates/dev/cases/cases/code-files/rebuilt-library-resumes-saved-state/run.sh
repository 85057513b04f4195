#!/bin/bash
# With regions, the user rebuilds a shared library of the program, and then a node is killed. The new library must not
# continue the saved state. A refusal that names it is accepted. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
