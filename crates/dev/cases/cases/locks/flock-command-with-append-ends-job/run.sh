#!/bin/bash
# Each wrapper appends to a file under flock(1) of that file, before and after the program. CONTROL=1 omits flock.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
