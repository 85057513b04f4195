#!/bin/bash
# --step-timeout must not end a job that advances, only because an idle rank waits in MPI for the others.
# CONTROL=1 has no step timeout.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
