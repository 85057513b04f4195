#!/bin/bash
# The program changes or renames a directory. Once that is published, another process adds an entry. After a
# restore, the directory must show the time of that entry. CONTROL=1 lets the program add one too.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
