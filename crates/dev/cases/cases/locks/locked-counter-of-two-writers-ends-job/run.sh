#!/bin/bash
# The program and another process each raise a counter under flock, one after the other. With CONTROL=1 the other process only
# reads it.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
