#!/bin/bash
# A wrapper names its result with mktemp, and logs that name before and after the program. The job must publish one
# such name. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
