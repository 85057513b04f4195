#!/bin/bash
# A forced cut saves the endless loop of one rank, since another component runs on for a while. A warning must name that rank,
# and with --step-timeout the job must succeed. CONTROL=1 runs only the latter.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
