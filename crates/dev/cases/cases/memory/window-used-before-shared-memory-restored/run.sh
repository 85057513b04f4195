#!/bin/bash
# After a restore, a rank writes through one window to memory of a shared window that its node has yet to restore.
# CONTROL=1 gives the first window private memory.
. "$(dirname "$0")/../../common/common.sh"
variant=$([ -n "${CONTROL:-}" ] && echo private || echo shared)

options=(--ranks 4 --job-option=--ranks-per-node=2 --sort-stdout)
compare_with_mpi mpich mpich "${options[@]}" --reference no-epochs --kill-count 3 --command "$model" "$variant" 2
compare_with_mpi openmpi openmpi "${options[@]}" --kill-count 5 --command "$model" "$variant" 1
[ "$failure_count" = 0 ]
