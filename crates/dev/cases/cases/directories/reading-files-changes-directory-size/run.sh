#!/bin/bash
# The wrapper archives a published output directory after the program and a node failure, or an input directory before
# the program. tar must not report that the directory has changed. With CONTROL=1 the wrapper reads the files with cat. Needs root.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec unshare --mount python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
