#!/bin/bash
# The program touches another user's writable file while it holds it open, and appends to it after that is published. Needs
# root. With CONTROL=1 the file is the user's own.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
