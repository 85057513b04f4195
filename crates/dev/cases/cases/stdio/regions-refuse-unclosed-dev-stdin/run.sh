#!/bin/bash
# With regions, the initialization opens /dev/stdin and leaves it open, or a command of it reads /dev/stdin. The job must run
# and recover. CONTROL=1 closes the stream.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
