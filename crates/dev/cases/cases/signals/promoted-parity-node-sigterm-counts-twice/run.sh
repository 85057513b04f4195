#!/bin/bash
# With --parity 2 and no spare, one node's SIGTERM and one crash send SIGTERM to the whole job.
# CONTROL=1 has a spare, so no parity node is promoted.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
