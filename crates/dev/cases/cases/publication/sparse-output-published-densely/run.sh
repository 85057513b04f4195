#!/bin/bash
# An output that is open at a checkpoint keeps its holes in the publication and in a restore. CONTROL=1 writes no hole.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
