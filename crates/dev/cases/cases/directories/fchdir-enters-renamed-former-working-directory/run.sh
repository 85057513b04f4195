#!/bin/bash
# The program works in a new directory and leaves it. The user archives it, and prepares another one under its name. The
# program writes to that, and enters it by fchdir. It must use the new directory. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
