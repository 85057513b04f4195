#!/bin/bash
# A rank holds a temporary steering file open for reading. The user rewrites it in place before a node dies, and again after
# the recovery. The rank must read the last version. With CONTROL=1 no node dies.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
