#!/bin/bash
# A rank has a hard link of the job open for reading while the other name is written, reads it, and removes it before the next
# epoch. It must read that write, or the job must end with a refusal. CONTROL=1 opens the link after the write.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
