#!/bin/bash
# With regions, the initialization reads a file to which steps append, or names a file after its process id. The job must warn
# once, before any failure. With CONTROL=1 it does neither.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
