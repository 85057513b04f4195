#!/bin/bash
# The user makes a directory private after the program's change to it is published. The program then adds a mode bit.
# With CONTROL=1 the program makes no first change.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
