#!/bin/bash
# A child process appends to a temporary file named mpich_shm_1 before a restore. CONTROL=1 uses another name.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
