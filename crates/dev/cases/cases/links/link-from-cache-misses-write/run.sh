#!/bin/bash
# The program hard-links a file of ~/.cache into the launch directory, and appends to it. The staged name must get that write.
# CONTROL=1 appends before the link.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
