#!/bin/bash
# The constructor of a Fortran plugin calls MPI_Op_create first. CONTROL=1 calls MPI_Comm_rank before.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
