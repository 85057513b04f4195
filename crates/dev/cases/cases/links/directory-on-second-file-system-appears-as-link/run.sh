#!/bin/bash
# A restore repeats a wrapper that archives the user's topmost directory on a second file system. tar must see a directory, not
# a symbolic link. With CONTROL=1 it archives a subdirectory. Needs root.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec unshare --mount python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
