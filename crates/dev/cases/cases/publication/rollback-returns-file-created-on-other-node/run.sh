#!/bin/bash
# One rank creates a file in an unprotected directory by an append, a rank of another node renames it into the launch directory,
# and a node dies. The file must not return, since the append is repeated. CONTROL=1 uses one rank for both.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
