#!/bin/bash
# A file has three names. The program opens and removes one, and appends to another. The job must succeed.
# CONTROL=1 closes the descriptor before the removal.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
