#!/bin/bash
# mpi4py requests MPI_THREAD_MULTIPLE and allocates a window, with Open MPI 4 on one host.
# CONTROL=1 requests MPI_THREAD_SERIALIZED.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
