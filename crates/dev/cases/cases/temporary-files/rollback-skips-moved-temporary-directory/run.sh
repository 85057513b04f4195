#!/bin/bash
# The program creates a file in a temporary directory by an append. Another process moves that directory and leaves a link, and a node
# dies. The rollback must remove the file. CONTROL=1 does not move the directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
