#!/bin/bash
# The program makes a directory read-only, and then changes files that exist in it and below it, which the
# directory's mode does not forbid. With CONTROL=1 the directory stays writable.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
