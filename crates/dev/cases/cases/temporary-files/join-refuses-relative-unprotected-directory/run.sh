#!/bin/bash
# Spares join from a subdirectory, with an --unprotected-directory relative to it or to the launch directory.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
