#!/bin/bash
# An flock that the job keeps excludes another process, also after a restore, a publication or the move of a descriptor.
# CONTROL=1 omits the other process.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
