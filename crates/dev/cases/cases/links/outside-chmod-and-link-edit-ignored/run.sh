#!/bin/bash
# Usage: run.sh RESPARE_BUILD_DIRECTORY. CONTROL=1 omits the trigger. Exits with 1 if respare differs from mpiexec.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
