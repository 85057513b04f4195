#!/bin/bash
# The user write-protects a published directory, and the program sets its time. Once that is published, the user removes the
# protection. The program must then be able to write there, and the mode must last. With CONTROL=1 the program only reads the
# time.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
