#!/bin/bash
# The job and another process both write temporary files, and a node dies. The rollback cannot tell their bytes apart, so it must
# keep the version that it replaces, and name it. A file that the job removes must leave none. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
