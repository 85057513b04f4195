#!/bin/bash
# A shared mapping of a file that is open with O_RDWR misses the user's edit, and another rank then reads that file. The job
# must roll back, to its start or to an epoch with the mapping. With CONTROL=1 no other rank reads it.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
