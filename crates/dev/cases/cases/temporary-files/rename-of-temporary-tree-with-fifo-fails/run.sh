#!/bin/bash
# The program renames a temporary directory with a FIFO into the launch directory, on one file system. With CONTROL=1 it has a
# regular file instead.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
