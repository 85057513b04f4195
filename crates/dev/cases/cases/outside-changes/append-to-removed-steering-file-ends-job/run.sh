#!/bin/bash
# The program reads a steering file and removes it. The user appends a new command before that is published, and the program
# reads the file again. With CONTROL=1 the user overwrites the file.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
