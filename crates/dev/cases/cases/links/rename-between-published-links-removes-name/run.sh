#!/bin/bash
# The program renames one name of its hard link to the other after both are published, which must change nothing. With CONTROL=1
# the second name is a copy.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
