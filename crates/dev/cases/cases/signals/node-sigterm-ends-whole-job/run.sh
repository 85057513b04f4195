#!/bin/bash
# SIGTERM to one worker's agent and ranks must roll the job back. CONTROL=1 sends SIGKILL instead.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$model"
