#!/bin/bash
# A rank removes a hard link on a second file system, and writes through its descriptor before and after a restore. The
# other link must get both writes. With CONTROL=1 the links are in the launch directory. Needs root.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec unshare --mount python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
