#!/bin/bash
# K52: MPICH 4 over UCX and TCP must not hang in MPI_Finalize. delay_flush.c forces the order that causes it.
# CONTROL=1 omits that library.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
