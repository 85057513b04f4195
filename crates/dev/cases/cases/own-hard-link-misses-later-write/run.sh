#!/bin/bash
# The program makes a hard link, which is a copy, and then writes the file. The job must end before it publishes two
# different files. Programs whose links stay equal must match mpiexec. CONTROL=1 runs only those.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
