#!/bin/bash
# A cut meets a synchronous send of a rank that has more requests than Intel MPI has tags between nodes.
# CONTROL=1 creates no other request.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
