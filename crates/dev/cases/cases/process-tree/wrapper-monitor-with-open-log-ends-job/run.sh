#!/bin/bash
# A background process of the wrapper holds its log open while the program runs, as 'vmstat 1 > log &' does. The job
# must save an epoch. With CONTROL=1 the log is /dev/null.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
