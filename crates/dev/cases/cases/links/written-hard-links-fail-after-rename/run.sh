#!/bin/bash
# The program appends to both hard links of a file, and renames one. The job must succeed as under mpiexec. CONTROL=1
# omits the rename.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
