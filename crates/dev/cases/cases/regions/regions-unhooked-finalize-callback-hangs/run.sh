#!/bin/bash
# Under regions with MPICH over UCX, only rank 0 calls MPI_Finalize directly, and a delete callback of MPI_COMM_WORLD
# calls a collective. The job must end. CONTROL=1 makes all ranks call MPI_Finalize directly.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
