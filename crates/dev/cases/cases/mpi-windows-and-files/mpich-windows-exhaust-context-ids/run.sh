#!/bin/bash
# K25: a program with 1,000 windows runs under MPICH mpiexec, and aborts under respare. CONTROL=1 creates 600.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
