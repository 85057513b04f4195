#!/bin/bash
# The user renames a directory that a rank holds as its working directory or by a descriptor. The rank must stay in it, also
# after a restore, and with changes that are not sealed yet. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
