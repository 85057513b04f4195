#!/bin/bash
# K35: with --parity 1, one node crash during a planned drain stops the job, although the drained node was healthy.
# CONTROL=1 kills that node after the drain has completed.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
