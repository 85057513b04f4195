#!/bin/bash
# Worker 0 pauses while it extends a file that has another hard link, and returns before the job ends. Both names must
# then have the whole content. CONTROL=1 pauses no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
