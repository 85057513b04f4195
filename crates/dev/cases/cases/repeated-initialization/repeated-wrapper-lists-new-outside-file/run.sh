#!/bin/bash
# A wrapper lists the files of a directory outside the launch directory, to which the user adds one before a restore.
# CONTROL=1 omits the failure.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
