#!/bin/bash
# K29: each loaded library with a system call instruction adds a seccomp filter, until the limit of the kernel ends the job.
# CONTROL=1 loads 50 libraries in place of 1,000.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
