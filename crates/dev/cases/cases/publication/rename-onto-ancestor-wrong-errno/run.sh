#!/bin/bash
# K13: rename("x/a", "x") gives EISDIR in place of ENOTEMPTY. CONTROL=1 renames onto a directory that is no ancestor.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
