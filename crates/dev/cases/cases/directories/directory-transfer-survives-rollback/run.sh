#!/bin/bash
# A directory tree that is renamed between the launch directory and a temporary one must be right after a node failure,
# whether the rollback repeats the rename or not. CONTROL=1 renames within the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
