#!/bin/bash
# One MPI call takes 1.4 times the first hang timeout, and lies over four doubled timeouts behind the saved epoch. The job
# must finish after one rollback. --failure-timeout 100ms scales the default of 30 s to 1.5 s. CONTROL=1 makes the call early.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
