#!/bin/bash
# A stop request that an image has saved in an MPI call must reach all ranks in one checkpoint call after a restore.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
