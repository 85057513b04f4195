#!/bin/bash
# With images, the first sums of MPICH 5 must have the bits of mpiexec if a variable selects the algorithm. CONTROL=1 sets none.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
