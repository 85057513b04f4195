#!/bin/bash
# The program creates a file whose relative path has 4,090 bytes, which the kernel accepts. With CONTROL=1 it has 2,090.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
