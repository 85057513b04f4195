#!/bin/bash
# With --snapshot regions, a wrapper removes a small temporary file that an earlier job has left, and so starts again at a
# restore. It must find that file again, or the job must stop. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
