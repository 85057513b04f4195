#!/bin/bash
# After `touch .`, the status of the launch directory must show the new entries of the job and of other processes.
# CONTROL=1 omits `touch`.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
