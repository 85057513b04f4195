#!/bin/bash
# A rank holds a lock on a temporary file that another process keeps open, and a node dies. That process's later append must reach the file.
# CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
