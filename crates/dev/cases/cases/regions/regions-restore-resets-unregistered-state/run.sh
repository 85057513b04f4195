#!/bin/bash
# With regions, the steps draw from the generator of libc, whose state is not registered. The result must be right after a
# restore, or the job must stop. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
