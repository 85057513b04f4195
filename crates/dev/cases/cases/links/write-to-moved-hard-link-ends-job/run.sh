#!/bin/bash
# The program moves one of two hard links from a temporary directory, and rewrites it. The other must have the new content.
# CONTROL=1 has both links in the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
