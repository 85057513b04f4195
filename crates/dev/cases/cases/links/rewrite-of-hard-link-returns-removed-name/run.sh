#!/bin/bash
# The user removes one name of a hard link that the program has made, after the program has rewritten the other. The removed
# name must not appear again. With CONTROL=1 the user removes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
