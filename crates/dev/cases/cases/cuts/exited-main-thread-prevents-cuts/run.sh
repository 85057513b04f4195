#!/bin/bash
# The main thread calls pthread_exit, and another thread runs the model, with and without joining it first.
# CONTROL=1 lets the main thread join the other instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
variants=(exit joined_exit)
[ "${CONTROL:-}" != 1 ] || variants=(join)
for variant in "${variants[@]}"; do
    compare_with_mpi "$variant" openmpi --kill-count 0 --max-epoch-age 9 --failure-timeout 5s --command "$model" "$variant"
done
exit $((failure_count > 0))
