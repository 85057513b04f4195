#!/bin/bash
# K27: under images, one slow step ends a job that has a completed MPI_Ssend and an eager message in flight.
# CONTROL=1 has no slow step.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
