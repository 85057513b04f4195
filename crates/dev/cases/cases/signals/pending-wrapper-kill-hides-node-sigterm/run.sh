#!/bin/bash
# A host's shutdown signals its processes one by one. A wrapper answers with `kill 0`, which is still pending in the agent when
# the shutdown reaches that. The job must roll back. CONTROL=1 omits `kill 0`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source_directory=$case_directory/../wrapper-kill-hides-node-sigterm
mpicc.openmpi -O1 -I"$common_directory" "$source_directory/model.c" -o "$model"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" bash "$source_directory/wrapper.sh" "$model" stop
