#!/bin/bash
# Nobody reads the stdout pipe of the agents for 5 s, and rank 0 has filled it. The program keeps running, so epochs
# must be saved too. With CONTROL=1 stdout is /dev/null.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
