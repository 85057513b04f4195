#!/bin/bash
# K29: programs that run under mpiexec end under respare, without any failure. CONTROL=1 starts an ordinary child.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
