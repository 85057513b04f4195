#!/bin/bash
# The wrappers elect one archiver with flock. It waits for the program's end, appends the result to an existing archive, and
# removes it. Rank 0 wins at first and rank 1 after the restore; GATE only fixes that order. CONTROL=1 keeps the winner.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
