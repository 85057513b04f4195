#!/bin/bash
# The program opens each of its inputs once with O_RDWR, as Fortran does by default. Their working copies must be
# evicted once they are closed. CONTROL=1 opens them with O_RDONLY.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
