#!/bin/bash
# The command of --mpi-launcher has -wdir, and both directories have an input. The ranks must read and write in the -wdir,
# also after a recovery. CONTROL=1 gives that option to the program instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
OMPI_MCA_mpi_yield_when_idle=1 python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
