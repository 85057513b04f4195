#!/bin/bash
# A rank appends to an open file after removing one or both of its hard links. Worker 0 pauses while it publishes a long
# record. No record may be repeated or lost. CONTROL=1 pauses no node.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
