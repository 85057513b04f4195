#!/bin/bash
# The wrapper reads a private file of over 1 MiB outside the launch directory, which the program then extends. After a
# node failure it must read the first version. With CONTROL=1 all users may read the file.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
