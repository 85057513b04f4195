#!/bin/bash
# A shell locks an input, duplicates the descriptor, appends to the file and unlocks it.
# CONTROL=1 omits the duplicate.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
