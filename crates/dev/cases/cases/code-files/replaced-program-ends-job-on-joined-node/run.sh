#!/bin/bash
# With regions, the user rebuilds a wrapped program, and then adds the only spare. A restore on that node must run the
# first version. CONTROL=1 rebuilds nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
