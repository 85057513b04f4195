#!/bin/bash
# The program rewrites a file that has a second hard link, and removes it in the same epoch. The other name must have
# the new content. CONTROL=1 omits the removal.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
