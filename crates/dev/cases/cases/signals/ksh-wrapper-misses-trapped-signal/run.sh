#!/bin/bash
# A forwarded SIGUSR1 or SIGTERM reaches a job whose ksh wrapper has a trap for that signal, and one for EXIT.
# CONTROL=1 runs the same script with bash.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
