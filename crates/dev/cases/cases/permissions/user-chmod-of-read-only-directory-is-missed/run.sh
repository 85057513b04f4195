#!/bin/bash
# The program makes a directory read-only, and the user makes it writable again. The program must be able to write there. With
# CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
