#!/bin/bash
# All ranks have equally many windows, on different numbers of communicators. Intel MPI addresses a remote window by its
# local index, so the runtime's own windows must not make the indexes differ. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
for mpi in intel mpich5; do
    compare_with_mpi "$mpi" "$mpi" --ranks 4 --job-option=--ranks-per-node=2 --kill-count 1 --control-without-kills \
        --command "$model"
done
exit $((failure_count > 0))
