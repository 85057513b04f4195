#!/bin/bash
# The program uses the other names of a hard-linked file before and after it renames or removes one, also across an
# epoch and a node failure. With CONTROL=1 the other names are copies.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
