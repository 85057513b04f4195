#!/bin/bash
# Each cycle of the program creates the directory "work", works in it, and removes or archives it. The next cycle starts
# during the publication of the first, and writes a file during its own. The user changes nothing. With CONTROL=1 the second
# cycle has another name.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
