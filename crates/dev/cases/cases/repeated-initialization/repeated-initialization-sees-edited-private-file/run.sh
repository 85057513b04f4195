#!/bin/bash
# With regions, the initialization reads a parameter from a hidden file that only its owner may read, outside the launch
# directory. The user edits it, and a node dies. The job must keep the first value, or stop and name the file. With CONTROL=1
# others may read the file.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
