#!/bin/bash
# A rank writes to a RESPARE_OUTPUT_APPEND path through a shared mapping, and reads the name after each write.
# CONTROL=1 writes with pwrite.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
