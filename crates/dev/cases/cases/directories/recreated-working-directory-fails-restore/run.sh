#!/bin/bash
# Rank 0 removes the working directory of rank 1 and creates it again. A restore of that epoch follows. CONTROL=1 has no fault.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
