#!/bin/bash
# A rank holds both names of its hard link open, and removes one. After a restore it writes through that descriptor. The other name
# must get that write, or the job must end with a refusal. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
