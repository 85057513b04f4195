#!/bin/bash
# The program appends to a file in an unprotected directory, and a node dies. The file must have those bytes once. CONTROL=1 kills
# no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
