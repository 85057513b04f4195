#!/bin/bash
# With regions, a wrapper that starts again runs the model in a directory from mktemp, and copies that to the launch directory
# afterwards. A node dies. The job must publish all files, or stop because of them. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
