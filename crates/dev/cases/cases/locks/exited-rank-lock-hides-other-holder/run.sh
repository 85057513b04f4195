#!/bin/bash
# The ranks hold a shared lock until they exit, and so does another process. Each wrapper then removes the cache
# if it gets the exclusive lock. With CONTROL=1 the ranks unlock first.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
