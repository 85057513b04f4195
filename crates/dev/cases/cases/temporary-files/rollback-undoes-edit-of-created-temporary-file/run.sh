#!/bin/bash
# The job creates temporary files, and a later epoch is saved. Another process then overwrites, extends and replaces them. Two
# rollbacks must keep these changes. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
