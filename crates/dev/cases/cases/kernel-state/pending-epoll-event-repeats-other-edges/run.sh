#!/bin/bash
# An epoll set has a pending event at the cut. A restore must not repeat the consumed edge of another target that is
# still readable. CONTROL=1 consumes both events before the cut.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
