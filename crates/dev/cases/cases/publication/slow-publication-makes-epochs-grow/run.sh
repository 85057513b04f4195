#!/bin/bash
# Each rank replaces a status file in each step, and each rename takes 5 ms, as on a busy file system.
# CONTROL=1 adds no delay.
# The files are in memory, so that the speed of the disk does not matter.
# shellcheck disable=SC1091,SC2154
export TMPDIR=/dev/shm
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../../file-errors/second-mount-epochs-grow-without-bound/model.c" -o "$model"
python3 "$case_directory/delay_renames.py" "$build_directory" "$work_directory/run" "$model" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 5)"
