#!/bin/bash
# At the start, one worker lacks the program that `env` executes. The job ends with status 127 although a spare is idle.
# CONTROL=1 hides the program from no node. Needs root, for a mount namespace.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
