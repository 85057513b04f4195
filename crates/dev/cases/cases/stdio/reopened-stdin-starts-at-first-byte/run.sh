#!/bin/bash
# Rank 0 opens /dev/stdin for each record. Under mpiexec stdin is a pipe, so each open continues at the next byte.
# CONTROL=1 duplicates descriptor 0 instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 "$case_directory/check.py" "$build_directory" "$work_directory" "$model"
