#!/bin/bash
# A script moves directory trees into, out of and within the launch directory. They must keep their modification
# times. CONTROL=1 does not compare the times.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
