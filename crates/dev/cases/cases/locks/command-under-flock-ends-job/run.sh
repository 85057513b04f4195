#!/bin/bash
# A wrapper runs the program under flock(1) of a log, whose descriptor it inherits, and the job appends to that log. With
# CONTROL=1 the program does not inherit it.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
