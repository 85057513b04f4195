#!/bin/bash
# The program makes hard links among its outputs, its inputs and a temporary directory, and writes through several names, with and
# without rollbacks. All names must have each write. CONTROL=1 makes symbolic links.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
