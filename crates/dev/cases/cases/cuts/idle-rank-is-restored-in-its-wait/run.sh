#!/bin/bash
# A job must save epochs, and survive a kill, while an idle rank waits in a long MPI_Gatherv, in MPI_Intercomm_create,
# or in MPI_Finalize with other freed communicators than the working ranks.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
