#!/bin/bash
# Under regions, messages count if they are sent through a result of dlsym, even one from before librespare was
# initialized, or by a late plugin without `_init`.
# CONTROL=1 sends them directly.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
