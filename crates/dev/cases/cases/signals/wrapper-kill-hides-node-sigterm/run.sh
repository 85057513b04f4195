#!/bin/bash
# One host's SIGTERM must roll the job back, even if a wrapper answers it with `kill 0`. CONTROL=1 omits `kill 0`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" bash "$case_directory/wrapper.sh" "$model" stop
