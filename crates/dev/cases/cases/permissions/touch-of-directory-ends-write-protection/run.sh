#!/bin/bash
# The user protects a published directory with chmod a-w. The program touches it, and tries to remove a file there. It must get
# EACCES, until its own chmod. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
