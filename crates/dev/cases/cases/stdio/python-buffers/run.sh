#!/bin/bash
# Output stays in the interpreter's buffers at a cut. Needs Debian's python3-mpi4py.
. "$(dirname "$0")/../../common/common.sh"
unset PYTHONUNBUFFERED
compare_runs buffered --separate-output --timeout 30 --job-option=--mpi=pmix --command "$(command -pv python3)" "$case_directory/model.py" "$build_directory/librespare.so"
exit $((failure_count > 0))
