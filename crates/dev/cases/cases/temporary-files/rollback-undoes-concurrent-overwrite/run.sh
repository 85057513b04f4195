#!/bin/bash
# A rollback must keep what another process has written to a part of a temporary file while the job updates another
# part. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
