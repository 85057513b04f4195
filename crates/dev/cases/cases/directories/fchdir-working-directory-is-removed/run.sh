#!/bin/bash
# The program enters a new directory with fchdir, and creates a file 35 s later. No node fails. CONTROL=1 uses chdir.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
