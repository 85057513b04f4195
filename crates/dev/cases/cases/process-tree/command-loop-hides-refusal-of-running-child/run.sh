#!/bin/bash
# A rank keeps a child from popen while it runs commands of 2 s in a loop. The cut must be refused with that reason.
# CONTROL=1 runs commands of 6 s.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
