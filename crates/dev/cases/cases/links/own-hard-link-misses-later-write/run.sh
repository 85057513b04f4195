#!/bin/bash
# The program makes a hard link, which is a copy, and then writes the file. It must match mpiexec, or if the other name
# is open or temporary, end before it publishes two different files. CONTROL=1 runs only a program whose links stay equal.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
