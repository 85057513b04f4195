#!/bin/bash
# The program links a file of ~/.cache into the launch directory, and rewrites that file with the same content. A node dies after
# a checkpoint during the rewrite. The link must have the content. CONTROL=1 omits the kill.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
