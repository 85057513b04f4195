#!/bin/bash
# While a restore undoes the creation of a temporary file, another process replaces its directory with a symbolic link to the
# inputs. The input of that name must stay. A lease holds the restore after its check. CONTROL=1 makes the link before the failure.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
