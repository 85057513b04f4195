#!/bin/bash
# Under regions, a program loads and unloads librespare before it uses it. Its MPI calls in between must not crash.
# CONTROL=1 omits the dlclose.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
