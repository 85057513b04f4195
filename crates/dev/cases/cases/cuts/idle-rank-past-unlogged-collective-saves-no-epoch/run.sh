#!/bin/bash
# Epochs are saved after an idle rank has passed a collective with a derived datatype or a user operation, and while it then waits
# in a receive or on another communicator. CONTROL=1 uses none of these.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
