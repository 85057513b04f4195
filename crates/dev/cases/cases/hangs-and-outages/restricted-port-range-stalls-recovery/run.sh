#!/bin/bash
# K33: with one UCX port per rank, the recovery from a node kill takes 60 s or fails. CONTROL=1 gives UCX 20 ports.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
