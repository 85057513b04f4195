#!/bin/bash
# Like static-mpi-misses-window-epoch, with a group from MPI_Group_excl. CONTROL=1 links the shared library.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
source_directory=$case_directory/../static-mpi-misses-window-epoch
python3 "$source_directory/case.py" "$build_directory" "$work_directory" "$source_directory" "$include_directory" -DUSES_EXCLUSION
