#!/bin/bash
# The program claims a task with mkdir, and writes to that directory. Another process makes the same call before the job's last
# epoch. Only one of them may succeed. With CONTROL=1 that process claims another task.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
