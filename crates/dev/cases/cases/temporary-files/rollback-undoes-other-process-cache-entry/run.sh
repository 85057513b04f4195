#!/bin/bash
# K17: a rollback undoes what another process has written to a file in ~/.cache that the job has written earlier.
# CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
