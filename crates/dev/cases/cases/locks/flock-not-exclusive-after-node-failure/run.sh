#!/bin/bash
# A node is killed while its rank holds flock(LOCK_EX) on a file. After the recovery the rank closes the file, and
# another process locks it. The rank's next flock(LOCK_EX | LOCK_NB) must fail. CONTROL=1 kills no node.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
