#!/bin/bash
# Under regions, a truncated message in MPICH's MPI_Waitall must end the job without a rollback. CONTROL=1 uses images.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
