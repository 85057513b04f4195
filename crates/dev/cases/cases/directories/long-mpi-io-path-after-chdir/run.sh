#!/bin/bash
# A program opens a relative MPI-IO name in a long directory, and leaves that directory. A restore must
# avoid the absolute name, which overflows a buffer of Open MPI. CONTROL=1 uses a short directory name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
