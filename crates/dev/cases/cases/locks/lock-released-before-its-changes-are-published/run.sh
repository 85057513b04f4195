#!/bin/bash
# A rank holds a lock during an epoch, rewrites a result, and releases the lock. The process that waits for it must read that
# result. A rank of another node must get the lock without an epoch. CONTROL=1 leaves the result as it is.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
