#!/bin/bash
# A process of the rank still works when the rank exits, and holds its stdout or stderr, so mpiexec waits for it. No node fails.
# CONTROL=1 makes the script wait for that process.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
