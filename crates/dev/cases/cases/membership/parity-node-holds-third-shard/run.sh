#!/bin/bash
# With several ranks per node, a parity node holds almost three shards after every second epoch.
# CONTROL=1 runs one rank per node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
