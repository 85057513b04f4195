#!/bin/bash
# An idle rank passes the program's final MPI_Reduce long before the others, and no cut is possible. No node is killed.
# CONTROL=1 ends the program with MPI_Barrier instead.
. "$(dirname "$0")/../../common/common.sh"
compare_with_mpi run "${MPI:-openmpi}" --ranks 3 --kill-count 0 --checkpoint-interval 500ms --max-epoch-age 15 --timeout 110 \
    --command "$model" "$([ -n "${CONTROL:-}" ] && echo barrier || echo reduce)"
exit $((failure_count > 0))
