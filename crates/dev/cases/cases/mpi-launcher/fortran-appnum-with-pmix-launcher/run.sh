#!/bin/bash
# With regions and Open MPI's mpiexec as --mpi-launcher, the Fortran bindings give the program's position as MPI_APPNUM.
# CONTROL=1 omits the launcher.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
