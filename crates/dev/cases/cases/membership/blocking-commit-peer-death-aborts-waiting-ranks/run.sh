#!/bin/bash
# In blocking mode, the drain or the death of one worker at a commit must not lose the other workers' shards.
# CONTROL=1 uses background mode.
source "$(dirname "$0")/../../common/common.sh"
mpi_directory=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/${MPI_NAME:-openmpi5}
cc -O1 -I"$common_directory" -I"$mpi_directory/include" "$case_directory/model.c" -o "$model" -L"$mpi_directory/lib" \
    -Wl,-rpath,"$mpi_directory/lib" -lmpi
for action in drain kill; do
    count_failure python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$action"
done
[ "$failure_count" = 0 ]
