#!/bin/bash
# The wrapper copies a write-protected template directory before the program starts. The job must survive a node
# failure. With CONTROL=1 the template is writable.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
