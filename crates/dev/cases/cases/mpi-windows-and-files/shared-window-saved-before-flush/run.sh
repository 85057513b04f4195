#!/bin/bash
# A cut copies a shared window before it has flushed another window's operations on the same memory.
# CONTROL=1 gives the second window private memory.
. "$(dirname "$0")/../../common/common.sh"
variant=$([ -n "${CONTROL:-}" ] && echo private || echo shared)
for barrier_count in 0 2; do
    compare_with_mpi "barriers-$barrier_count" "${MPI:-openmpi}" --ranks 4 --job-option=--ranks-per-node=2 --kill-count 5 --sort-stdout \
        --command "$model" "$variant" "$barrier_count"
done
[ "$failure_count" = 0 ]
