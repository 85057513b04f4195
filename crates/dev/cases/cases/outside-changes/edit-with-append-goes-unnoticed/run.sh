#!/bin/bash
# The user edits the middle of an input that has no copy, and also appends to it. A restore of regions must report that, and
# must accept a write of the same bytes. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
