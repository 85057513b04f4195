#!/bin/bash
# Under regions, two programs with a static MPICH share a window, and no epoch crosses a checkpoint call. Only the second
# contains MPI_Group_excl. The job must save its checkpoints and succeed. With CONTROL=1 both use MPI_Group_incl.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
