#!/bin/bash
# No epoch is saved while a rank waits in a long MPI_Gatherv or in MPI_Intercomm_create.
# CONTROL=1 lets it wait in MPI_Barrier.
. "$(dirname "$0")/../../common/common.sh"
for variant in $([ -n "${CONTROL:-}" ] && echo barrier || echo gatherv intercomm); do
    compare_with_mpi "$variant" "${MPI:-openmpi}" --ranks 3 --kill-count 0 --checkpoint-interval 500ms --max-epoch-age 8 \
        --command "$model" "$variant"
done
[ "$failure_count" = 0 ]
