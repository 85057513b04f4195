#!/bin/bash
# A program never waits for its short sends, or never frees the group of MPI_COMM_WORLD. Neither takes memory under
# mpiexec. CONTROL=1 waits and frees.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
