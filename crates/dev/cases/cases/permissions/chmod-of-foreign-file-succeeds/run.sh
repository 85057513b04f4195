#!/bin/bash
# The program changes the mode, the group and the times of another user's writable file and directory. Only a touch with the
# current time may succeed. Needs root. With CONTROL=1 they are the user's own.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
