#!/bin/bash
# After a restore with Intel MPI, one-sided operations between nodes reach the memory of another window.
# CONTROL=1 creates every window on all ranks.
. "$(dirname "$0")/../../common/common.sh"
variant=$([ -n "${CONTROL:-}" ] && echo world || echo grid)
compare_with_mpi run "${MPI:-intel}" --ranks 4 --job-option=--ranks-per-node=2 --kill-count "${KILL_COUNT:-1}" \
    --command "$model" "$variant"
exit $((failure_count > 0))
