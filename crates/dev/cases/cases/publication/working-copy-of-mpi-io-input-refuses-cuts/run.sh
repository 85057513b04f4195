#!/bin/bash
# An input stays open with MPI-IO. Rank 0 also opens it for reading and writing, as a Fortran OPEN without ACTION does, and
# closes it unchanged. CONTROL=1 opens it read-only.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
