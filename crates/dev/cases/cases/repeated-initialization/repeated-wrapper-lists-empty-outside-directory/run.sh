#!/bin/bash
# The wrapper passes the newest restart file of a directory outside the launch directory, and the program replaces it
# by a newer one. The job must survive a node failure. With CONTROL=1 the directory is in the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
