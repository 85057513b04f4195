#!/bin/bash
# A shared mapping of an input that is open with O_RDWR misses the user's edit, and the program then calls stat on that
# file. The program must see the edit, or the job must stop. CONTROL=1 omits the stat.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
