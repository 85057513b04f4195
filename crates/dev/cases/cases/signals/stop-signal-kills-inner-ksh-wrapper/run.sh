#!/bin/bash
# A forwarded SIGUSR1 reaches a job whose wrapper runs a ksh script that has only a trap for EXIT.
# CONTROL=1 runs the inner script with bash.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
