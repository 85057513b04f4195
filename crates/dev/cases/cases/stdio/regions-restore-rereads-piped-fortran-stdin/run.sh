#!/bin/bash
# With regions, each step of a Fortran program reads a number from its unit of /dev/stdin, which is a pipe. After a restore the
# sum must be right, or the job must refuse the unit. With CONTROL=1 no node dies.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_fortran
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
