#!/bin/bash
# A restore must keep the individual file pointer of a view with overlapping blocks. CONTROL=1 uses disjoint blocks.
source "$(dirname "$0")/../../common/common.sh"
for implementation in ${MPI_IMPLEMENTATIONS:-mpich mpich5}; do
    compare_with_mpi "$implementation" "$implementation" --kill-count 2 --command "$model"
done
exit $((failure_count > 0))
