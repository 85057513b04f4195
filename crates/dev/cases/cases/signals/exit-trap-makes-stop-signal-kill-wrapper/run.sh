#!/bin/bash
# A forwarded SIGUSR1 or SIGTERM reaches a job whose bash wrapper has a trap for EXIT, and none for that signal.
# CONTROL=1 omits the trap.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
