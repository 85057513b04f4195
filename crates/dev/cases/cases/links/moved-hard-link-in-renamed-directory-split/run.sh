#!/bin/bash
# The program moves one of two hard links from a temporary directory into a staged directory, renames that directory, and appends
# to the file. Both names must have the append, or the job must stop and name the cause. CONTROL=1 does not rename the directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
