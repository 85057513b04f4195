#!/bin/bash
# K35: without a shared file system, a job with enough nodes does not start if the first of its two seeds is down.
# CONTROL=1 has the second seed down.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
