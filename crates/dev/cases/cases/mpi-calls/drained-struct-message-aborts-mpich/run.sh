#!/bin/bash
# With MPICH, receiving a drained message of 58 KB with a struct datatype aborts the job. No node is killed.
# CONTROL=1 takes no checkpoint.
. "$(dirname "$0")/../../common/common.sh"
compare_with_mpi run "${MPI:-mpich}" --kill-count 0 --checkpoint-interval "$([ -n "${CONTROL:-}" ] && echo never || echo 500ms)" \
    --command "$model"
exit $((failure_count > 0))
