#!/bin/bash
# With regions, each step reads a number from a stream of /dev/stdin that the initialization has opened, and whose buffer holds
# all of the input. After a restore the sum must be right, or the job must refuse the stream. With CONTROL=1 no node dies.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
