#!/bin/bash
# The MPI_File_sync that a cut adds takes 35 s, as on a busy file system, and the hang detector ends the job.
# CONTROL=1 lets it take 3 s.
. "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/delay_fsync.py" "$build_directory" "$work_directory/run" "$model" "$([ -n "${CONTROL:-}" ] && echo 3 || echo 35)"
