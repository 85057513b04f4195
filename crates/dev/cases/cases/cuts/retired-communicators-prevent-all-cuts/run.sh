#!/bin/bash
# No epoch is saved once an idle rank has freed a communicator and the other ranks have closed over 32 MPI-IO files.
# CONTROL=1 writes 20 files instead of 40.
. "$(dirname "$0")/../../common/common.sh"
file_count=$([ -n "${CONTROL:-}" ] && echo 20 || echo 40)
compare_with_mpi run "${MPI:-openmpi}" --ranks 3 --kill-count 0 --checkpoint-interval 500ms --max-epoch-age 8 \
    --command "$model" "$file_count"
exit $((failure_count > 0))
