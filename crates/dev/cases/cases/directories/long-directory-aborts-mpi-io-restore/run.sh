#!/bin/bash
# A restore reopens a relative MPI-IO path as an absolute one, which overflows a buffer of Open MPI 4.
# CONTROL=1 uses a short directory name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
