#!/bin/bash
# Under regions with MPICH over UCX, rank 1 creates a keyval through dlsym, and its delete callback on MPI_COMM_WORLD calls
# a collective. All ranks call MPI_Finalize directly. The job must end. CONTROL=1 creates all keyvals directly.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
