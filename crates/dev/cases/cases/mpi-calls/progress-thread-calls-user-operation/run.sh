#!/bin/bash
# With MPICH's asynchronous progress, the library's thread runs the user operation of an MPI_Iallreduce.
# CONTROL=1 turns the progress thread off.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
