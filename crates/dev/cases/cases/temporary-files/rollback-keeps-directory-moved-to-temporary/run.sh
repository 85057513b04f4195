#!/bin/bash
# The program replaces an old temporary directory with a staged one, and a node fails before the next epoch.
# CONTROL=1 omits the failure.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
