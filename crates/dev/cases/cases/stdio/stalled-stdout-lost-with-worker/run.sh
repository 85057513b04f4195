#!/bin/bash
# A worker dies after later epochs were saved beside its stalled stdout. Its successor must print that text.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
