#!/bin/bash
# A drained message ends inside one large struct element, which is received at MPI_BOTTOM. CONTROL=1 takes no checkpoint.
. "$(dirname "$0")/../../common/common.sh"
for implementation in mpich openmpi intel; do
    compare_with_mpi "$implementation" "$implementation" --kill-count 0 --checkpoint-interval "$([ -n "${CONTROL:-}" ] && echo never || echo 300ms)" \
        --command "$model"
done
exit $((failure_count > 0))
