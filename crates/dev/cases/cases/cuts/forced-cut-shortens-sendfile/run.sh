#!/bin/bash
# A forced cut must not end a copy with sendfile or copy_file_range early.
# CONTROL=1 forces no cut.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
