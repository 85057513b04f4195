#!/bin/bash
# A rank leaves a command in the background that resets RLIMIT_LOCKS, and a worker is killed while that command works.
# CONTROL=1 leaves the limit alone.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
