#!/bin/bash
# A wrapper reads a file outside the launch directory, and prints its value after the program. The user edits the
# file, and a restore must not change that value. With CONTROL=1 the file is in the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
