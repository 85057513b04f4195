#!/bin/bash
# K31: the agent holds one descriptor per restart file and epoch, so 4 ranks of 3,000 files exceed 20,000 descriptors.
# CONTROL=1 writes 1,000 files per rank.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
