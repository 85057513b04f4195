#!/bin/bash
# A job cannot recover while an agent's stdout is stalled. The text of saved epochs must still arrive.
# CONTROL=1 reads stdout from the start.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
cd "$work_directory" || exit 2
close_gate 599
python3 "$case_directory/case.py" "$respare" "$model"
