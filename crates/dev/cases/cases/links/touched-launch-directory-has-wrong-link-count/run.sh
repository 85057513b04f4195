#!/bin/bash
# After `touch .`, the launch directory must show its subdirectories in its link count. CONTROL=1 omits `touch`.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
