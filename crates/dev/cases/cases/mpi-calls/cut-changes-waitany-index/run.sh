#!/bin/bash
# K1: MPI_Waitany returns another index after a cut, so a sum differs from that under mpiexec, without any failure.
# CONTROL=1 takes no checkpoints.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
