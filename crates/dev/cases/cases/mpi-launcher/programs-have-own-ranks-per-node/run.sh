#!/bin/bash
# Programs get their nodes from their own --ranks-per-node, and their ranks from a --multi-prog file, also after a recovery.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
