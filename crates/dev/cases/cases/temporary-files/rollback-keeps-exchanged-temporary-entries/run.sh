#!/bin/bash
# Rank 0 swaps two directories in $TMPDIR with RENAME_EXCHANGE after the last epoch, and then the other worker is killed.
# CONTROL=1 swaps them with three plain renames.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
