#!/bin/bash
# A rank reads its process id with an inline system call before and after a restore. Both must be equal. CONTROL=1 calls
# getpid.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
