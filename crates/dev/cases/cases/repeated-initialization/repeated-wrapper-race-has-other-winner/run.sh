#!/bin/bash
# The wrappers elect one rank with mkdir, and rank 1 is late only before the restore. Rank 0 must stay elected. With
# CONTROL=1 no node fails.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
