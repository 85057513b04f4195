#!/bin/bash
# One rank removes a hard link that the other writes in later epochs, also across a restore. The other link must have
# each write once. CONTROL=1 lets the writer remove it.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
