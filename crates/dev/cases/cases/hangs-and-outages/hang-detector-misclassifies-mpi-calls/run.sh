#!/bin/bash
# K23: a collective that computes for 20 s is taken for a hang, and a deadlock with a spinning thread is not.
# --failure-timeout 300ms scales the default hang timeouts of 30, 60 and 120 s to 4.5, 9 and 18 s.
# CONTROL=1 computes outside the collective, and starts no thread.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
