#!/bin/bash
# With regions, the initialization reads a parameter after respare_restore. The program later rewrites that file for the
# next job, so a repeated initialization must still read the first version. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
