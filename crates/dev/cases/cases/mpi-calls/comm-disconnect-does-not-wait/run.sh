#!/bin/bash
# MPI_Comm_disconnect must wait for a pending send. No node is killed. CONTROL=1 completes the send with MPI_Wait.
source "$(dirname "$0")/../../common/common.sh"
for implementation in ${MPI_IMPLEMENTATIONS:-openmpi openmpi5 mpich5}; do
    compare_with_mpi "$implementation" "$implementation" --kill-count 0 --checkpoint-interval auto --timeout 20 --sort-stdout \
        --command "$model"
done
exit $((failure_count > 0))
