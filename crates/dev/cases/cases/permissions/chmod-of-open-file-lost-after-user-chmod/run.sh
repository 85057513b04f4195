#!/bin/bash
# The user opens a published file to others. The program, which has rewritten it and holds it open, makes it private again. It
# must end with the program's mode. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
