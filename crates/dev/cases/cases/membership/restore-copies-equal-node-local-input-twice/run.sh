#!/bin/bash
# Before the job, every host gets a copy of an input in its own $TMPDIR, as by `srun cp`, so the modification times differ.
# The model keeps that input open, and one worker dies. With CONTROL=1 the times are equal. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
