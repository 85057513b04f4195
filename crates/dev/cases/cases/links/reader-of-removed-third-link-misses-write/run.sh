#!/bin/bash
# A rank opens one of three hard links of its file, and removes that name. Its descriptor must show a later write to another.
# CONTROL=1 writes first.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
