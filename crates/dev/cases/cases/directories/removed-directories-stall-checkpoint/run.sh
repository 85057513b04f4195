#!/bin/bash
# A command of the job changes 10 directories and exits. The user then removes them. The next checkpoint must not search
# the file system for 2 s per directory. With CONTROL=1 the user removes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
