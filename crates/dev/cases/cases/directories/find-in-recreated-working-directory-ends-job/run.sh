#!/bin/bash
# The program works in a new directory and leaves it. The user removes it, and creates it again. The program writes there, and
# runs find -execdir. The job must succeed. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
