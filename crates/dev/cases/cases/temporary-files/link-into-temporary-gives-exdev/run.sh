#!/bin/bash
# link() from the launch directory into a temporary directory of the same file system must succeed. The launch
# directory's parent is temporary. CONTROL=1 links within the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
