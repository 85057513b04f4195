#!/bin/bash
# MPI_Abort with error code 0 gives status 0, also with the mpiexec of Open MPI as --mpi-launcher.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
