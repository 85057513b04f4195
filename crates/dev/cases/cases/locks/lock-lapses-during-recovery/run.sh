#!/bin/bash
# Another process waits for a rank's lock, and a node is killed. It must not get the lock of a surviving node. If it
# gets that of the killed one, the rank must not resume as a second holder. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
