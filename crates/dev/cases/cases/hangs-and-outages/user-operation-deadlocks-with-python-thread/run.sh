#!/bin/bash
# A reduction calls a Python function, which needs the GIL, while another thread holds the GIL in MPI_Comm_rank.
# CONTROL=1 reduces with MPI_SUM.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
