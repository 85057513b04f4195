#!/bin/bash
# A background process of the wrapper appends to a log for as long as the program runs, which is 14 s. The job must
# succeed. With CONTROL=1 the program runs for 1 s.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
