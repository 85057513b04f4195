#!/bin/bash
# A child that loads MPI raises a counter in a temporary file with a name like those of MPICH. After a node failure it must have
# been raised once. CONTROL=1 uses another name.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
