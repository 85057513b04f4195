#!/bin/bash
# Under regions, the user edits an input that the initialization reads after respare_restore.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
