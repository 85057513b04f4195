#!/bin/bash
# The program links a temporary file into the launch directory, opens the new name, and removes the temporary one. Its
# descriptor must still be that of the output. With CONTROL=1 the removal precedes the open.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
