#!/bin/bash
# K3: worker 0 pauses while it extends a log that another process holds open. Its successor replaces the file, so a line
# that the other process appends after the job has ended is lost. CONTROL=1 pauses no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
