#!/bin/bash
# With regions, the user appends to an input of 300 MiB after a wrapper has read it, and before the agent has its checksum. A node
# is killed later, and the job must succeed. CONTROL=1 appends nothing.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
