#!/bin/bash
# With Open MPI 5, a rank that waits for a window's lock does not serve the lock holder's operations. No node is killed.
# CONTROL=1 keeps the target from locking.
. "$(dirname "$0")/../../common/common.sh"
variant=$([ -n "${CONTROL:-}" ] && echo passive-target || echo locking-target)
compare_with_mpi run "${MPI:-openmpi5}" --ranks 3 --job-option=--ranks-per-node=3 --kill-count 0 --checkpoint-interval 10s --timeout 30 \
    --command "$model" "$variant"
exit $((failure_count > 0))
