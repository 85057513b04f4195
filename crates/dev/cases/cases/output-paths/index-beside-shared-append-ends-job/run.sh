#!/bin/bash
# The program writes PATH.idx beside a shared path for appending. The job must succeed. CONTROL=1 omits RESPARE_OUTPUT_SHARED.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
