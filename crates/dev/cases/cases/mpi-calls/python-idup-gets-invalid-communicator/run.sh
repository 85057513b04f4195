#!/bin/bash
# mpi4py's Comm.Idup sets the error handler of the duplicate before the request is complete.
# CONTROL=1 calls Comm.Dup.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
