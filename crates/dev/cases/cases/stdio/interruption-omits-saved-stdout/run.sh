#!/bin/bash
# SIGINT during a publication completes the saved epoch's files, but not its stdout. CONTROL=1 waits for that stdout.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
