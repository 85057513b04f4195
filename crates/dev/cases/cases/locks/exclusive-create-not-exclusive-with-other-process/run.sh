#!/bin/bash
# If a rank and another process create one name exclusively, only one of them may succeed. With CONTROL=1 that process
# waits until the name is published.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
