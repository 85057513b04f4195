#!/bin/bash
# The program links a temporary file into the launch directory, and appends to the new name. It then renames the temporary
# directory, or another process removes the temporary name. The output must have all bytes.
# CONTROL=1 leaves the temporary name as it is.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
