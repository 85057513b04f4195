#!/bin/bash
# A shell appends to a temporary file, and then executes a program whose loader appends its error there. After a node failure the
# file must have that error once. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
