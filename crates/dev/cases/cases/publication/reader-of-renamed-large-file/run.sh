#!/bin/bash
# The rename of a large file keeps its inode. A reader that holds an output follows a later write, and one that holds an input stops the job.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$model"
