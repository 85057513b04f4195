#!/bin/bash
# With regions, each step of a Python program reads a line from its open /dev/stdin. After a restore the sum must be right,
# or the job must refuse the stream. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
