#!/bin/bash
# Rank 1 removes a hard link that rank 0 holds open and then writes. The other link must have that write.
# CONTROL=1 lets rank 0 remove it.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
