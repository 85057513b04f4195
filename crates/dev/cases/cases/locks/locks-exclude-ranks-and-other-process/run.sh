#!/bin/bash
# Ranks of several nodes and another process compete for each kind of lock. No two may hold it at once, and a released lock
# must be free. CONTROL=1 runs the program with mpiexec.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
