#!/bin/bash
# A rank holds a descriptor of a temporary directory, which is then renamed into the launch directory. The descriptor must
# follow it, also after a restore. With CONTROL=1 the rank opens it after the rename.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
