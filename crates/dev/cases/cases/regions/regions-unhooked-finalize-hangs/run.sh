#!/bin/bash
# Under regions with MPICH over UCX, rank 0 calls MPI_Finalize directly, and the others through dlsym, like a foreign function
# interface. The job must end. CONTROL=1 makes all call it directly.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
