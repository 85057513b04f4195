#!/bin/bash
# Small restart files share one memfd, which exceeds a hard `ulimit -f` that is far above each file's size.
# CONTROL=1 sets no limit.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
