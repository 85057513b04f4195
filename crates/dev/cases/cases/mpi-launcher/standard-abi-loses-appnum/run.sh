#!/bin/bash
# Under regions, a program of the standard ABI gets the MPI_APPNUM that its agent names. CONTROL=1 uses MPICH's own ABI.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
