#!/bin/bash
# A temporary file has two names before the job, and a rank appends to one before and after a node failure. The other name
# must have both lines. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
