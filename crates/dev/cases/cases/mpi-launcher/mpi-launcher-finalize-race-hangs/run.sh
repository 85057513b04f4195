#!/bin/bash
# K26: MPICH over UCX with TCP hangs in MPI_Finalize under --mpi-launcher, without any failure.
# The race is repeated for up to 60 s. CONTROL=1 uses the process manager of respare.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
