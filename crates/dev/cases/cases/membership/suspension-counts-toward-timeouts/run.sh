#!/bin/bash
# A suspension of the whole job must not change its result. CONTROL=1 omits the suspension.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/case.py" "$build_directory" "$work_directory"
