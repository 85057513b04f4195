#!/bin/bash
# With the automatic interval, checkpoints cost little run time, also if one rank polls MPI only once per second.
# CONTROL=1 polls every 5 ms.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
