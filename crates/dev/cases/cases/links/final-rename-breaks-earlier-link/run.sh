#!/bin/bash
# Before the program, a wrapper links links/latest.RANK to its mktemp directory. After it, the wrapper prints the name.
# The link must lead to the results. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
