#!/bin/bash
# With regions, a receive that ends with MPI_ERR_TRUNCATE must not count as a message in flight. CONTROL=1 truncates none.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
for implementation in openmpi mpich; do
    MPICC=mpicc.$implementation compile_c
    compare_runs "$implementation" --mpi "$implementation" --ranks 2 --checkpoint-interval 100ms --kill-steps 30 \
        --job-option=--snapshot=regions --command "$model"
done
exit $((failure_count > 0))
