#!/bin/bash
# The program links a file of ~/.cache into the launch directory, links that name again, and appends to the cache while one link
# is open. The job must succeed. CONTROL=1 closes the link before the append.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
