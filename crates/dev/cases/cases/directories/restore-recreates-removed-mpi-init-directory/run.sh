#!/bin/bash
# A wrapper script creates a temporary directory before MPI_Init. The program removes it, and then 1,000 other files. It must stay
# absent after a rollback. CONTROL=1 removes only 10 other files.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
