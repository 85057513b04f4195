#!/bin/bash
# During the job, the user changes the default ACL of a directory, or the group of the launch directory. Later files must
# inherit them. Needs root. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
