#!/bin/bash
# A timeout with an alarm and siglongjmp ends a loop that polls for a file with stat or access. Later epochs must be saved.
# CONTROL=1 waits in pause instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
