#!/bin/bash
# Accumulates with derived datatypes of padded pairs must change exactly the elements that the datatypes select.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
