#!/bin/bash
# A reader of a large output gets no copy. If the job writes that file later, one rollback lets the reader follow.
# The reader of a renamed input, whose inode the rename keeps, stops the job instead.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$model"
