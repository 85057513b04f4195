#!/bin/bash
# A rank that respare holds for a cut must not make the job count as deadlocked.
# CONTROL=1 lets rank 2 wait in MPI_Barrier, which allows the cut.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
