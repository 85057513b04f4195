#!/bin/bash
# A rank creates a file and holds flock(LOCK_EX) on it. It and another process must not both get the lock.
# CONTROL=1 creates the file before the job.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
