#!/bin/bash
# With regions, steps read records through opens of /dev/stdin, and a node dies. They must continue at the next record. The
# buffer of a Fortran unit cannot be restored, so a step's read of it must stop the job. With CONTROL=1 no node dies.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_fortran
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
