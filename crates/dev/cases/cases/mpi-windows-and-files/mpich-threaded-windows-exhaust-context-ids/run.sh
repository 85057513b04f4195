#!/bin/bash
# With MPI_THREAD_MULTIPLE, a program with 1,000 windows runs under MPICH's mpiexec, and aborts under respare.
# CONTROL=1 creates 600.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
