#!/bin/bash
# Epochs must be saved if stderr is a pipe to a process of the wrapper script, or stdin a full pipe from one. CONTROL=1
# redirects nothing.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
