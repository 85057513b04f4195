#!/bin/bash
# A job whose main threads wait in MPI for a second thread, which polls for a file, has no deadlock.
# CONTROL=1 polls in the main thread.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
