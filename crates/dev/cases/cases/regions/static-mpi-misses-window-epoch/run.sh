#!/bin/bash
# Under regions, an epoch of MPI_Win_start and MPI_Win_post crosses a checkpoint call. The job must refuse that checkpoint, also if
# its static MPI lacks MPI_Group_translate_ranks. CONTROL=1 links the shared library.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
