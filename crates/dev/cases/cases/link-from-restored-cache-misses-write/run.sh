#!/bin/bash
# The program hard-links its file of ~/.cache into the launch directory. After a node failure, the staged name must still get
# the writes to that file. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
