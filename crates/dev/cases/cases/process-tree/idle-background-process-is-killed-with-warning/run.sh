#!/bin/bash
# A wrapper leaves a process behind that never ends. No node fails. CONTROL=1 lets the wrapper end that process.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
