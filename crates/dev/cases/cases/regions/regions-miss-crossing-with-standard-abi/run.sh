#!/bin/bash
# Under regions, a message crosses each checkpoint of a program that uses MPICH 5's shared libmpi_abi.so. The job must
# refuse that, or give the result of mpiexec after a kill. CONTROL=1 links to libmpi.so.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
