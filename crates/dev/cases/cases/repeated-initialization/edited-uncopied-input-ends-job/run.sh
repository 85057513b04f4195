#!/bin/bash
# A wrapper reads 257 small files, and the user edits the last. A restore must keep its first value. CONTROL=1 kills no
# node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
