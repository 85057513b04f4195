#!/bin/bash
# In a temporary directory, the rename of a directory onto a symbolic link fails, and then a node dies. The rollback must
# remove that link, and create nothing in its place. CONTROL=1 omits the rename.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
