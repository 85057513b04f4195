#!/bin/bash
# A rank's current directory is renamed from a temporary directory into the launch directory. The job must go on
# saving epochs, and restore. With CONTROL=1 the rank leaves the directory first.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
