#!/bin/bash
# The program removes a file that has a second hard link, and then writes through its open descriptor. The other name
# must have that write. CONTROL=1 writes before the removal.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
