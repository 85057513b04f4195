#!/bin/bash
# The program moves one of two hard links from a temporary directory, which must work across a restore.
# A later write to it must end the job, since the other link would miss it.
# CONTROL=1 has both links in the launch directory.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
