#!/bin/bash
# The program links its open log, reads and closes that link, appends to the log, and removes the link. No read has missed
# a write, so the job must succeed. CONTROL=1 removes the link before the append.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
