#!/bin/bash
# A rank leaves a command behind that holds its stdout, and computes on a second thread for over 15 failure timeouts,
# as `xz -T2` does. No node fails. CONTROL=1 computes on the main thread.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
