#!/bin/bash
# A directory must be renamable from a temporary directory into the launch directory of the same file system, and in the
# other direction. The launch directory's parent is temporary. CONTROL=1 renames within the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
