#!/bin/bash
# The program links an absent temporary file to an existing staged name, which must give ENOENT. With CONTROL=1 that file exists.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
