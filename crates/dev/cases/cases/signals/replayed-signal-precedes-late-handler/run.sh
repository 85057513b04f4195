#!/bin/bash
# The handler follows 3 s without an MPI call, which a rollback repeats. CONTROL=1 omits the kill.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
