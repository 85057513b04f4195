#!/bin/bash
# A rebuild takes one memfd per restart file of 1 MiB or more, so one crash ends a job whose epochs were saved.
# CONTROL=1 makes these files one byte shorter.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
