#!/bin/bash
# The program changes, renames or fills a directory. Once that is published, another process adds an entry. The directory
# must show that time, to the program and after the job, but never that of a publication. CONTROL=1 adds no entry.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
