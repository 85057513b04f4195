#!/bin/bash
# A program's own file NAME-NUMBER-NUMBER.lock is taken for one of Open MPI's, and is neither published nor restored.
# CONTROL=1 writes the date without hyphens.
. "$(dirname "$0")/../../common/common.sh"
file_name=$([ -n "${CONTROL:-}" ] && echo cycle-20270108.lock || echo cycle-2027-01-08.lock)
for kill_count in 0 1; do
    compare_with_mpi "kills-$kill_count" "${MPI:-openmpi}" --kill-count "$kill_count" --command "$model" "$file_name"
done
[ "$failure_count" = 0 ]
