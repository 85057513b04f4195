#!/bin/bash
# The program appends to a new file in a temporary directory on ramfs, which has no birth times. Another process moves that
# directory and leaves a link, and a node dies. The file must have those bytes once. CONTROL=1 uses tmpfs. Needs root.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec unshare --mount python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
