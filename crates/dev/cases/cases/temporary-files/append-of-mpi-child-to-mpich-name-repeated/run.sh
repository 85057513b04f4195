#!/bin/bash
# A child that maps an MPI library appends to a scratch file whose name starts like MPICH's segments. A rollback must undo that.
# With CONTROL=1 the file has another name.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
