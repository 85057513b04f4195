#!/bin/bash
# The user renames the working directory of rank 0, and rank 1 then renames it again. The job must continue there.
# With CONTROL=1 only rank 1 renames it.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
