#!/bin/bash
# The wrapper inspects a file of over 1 MiB outside the launch directory, which the program then extends or removes.
# After a node failure it must get its first answers. With CONTROL=1 the file has 10 bytes.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
