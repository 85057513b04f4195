#!/bin/bash
# The wrapper runs `chmod +x model; ./model` in the launch directory. After a crash it must not get a file of zeros.
# CONTROL=1 makes the model executable before the job.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
