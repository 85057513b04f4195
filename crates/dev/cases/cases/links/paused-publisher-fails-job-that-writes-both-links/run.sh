#!/bin/bash
# A rank appends through both hard links of a file in turn. Worker 0 pauses while it publishes a long
# record. No record may be repeated or lost. CONTROL=1 pauses no node.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
