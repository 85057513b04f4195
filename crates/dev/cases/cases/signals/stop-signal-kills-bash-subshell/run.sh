#!/bin/bash
# A bash wrapper has traps for EXIT and for the forwarded SIGUSR1, and runs the program in a function whose output goes to tee.
# That subshell has no trap, and must finish. CONTROL=1 omits the pipeline, and so the subshell.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
