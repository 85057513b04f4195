#!/bin/bash
# With MPICH over UCX, a receive that a reset connection has failed must not return. CONTROL=1 omits the reset.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
