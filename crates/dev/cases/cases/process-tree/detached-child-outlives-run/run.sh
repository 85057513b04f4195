#!/bin/bash
# K36: a child of a rank that has its own session outlives `respare run`.
# CONTROL=1 leaves the child in the process group of its rank.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
