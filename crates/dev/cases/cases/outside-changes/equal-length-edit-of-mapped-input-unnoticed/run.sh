#!/bin/bash
# With --output-directory, the user changes one digit of an input that a rank has mapped through O_RDWR for several
# epochs. The program must see the edit, or the job must stop. CONTROL=1 also changes the length.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
