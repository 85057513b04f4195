#!/bin/bash
# A rank replaces an existing temporary directory with a file, or an existing link with a directory. The job must survive a
# later node failure. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
