#!/bin/bash
# With regions, a wrapper passes its process id to the program, which compares it with that of its parent after a restore.
# CONTROL=1 has no fault.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
