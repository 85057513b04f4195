#!/bin/bash
# A restore must keep the individual file pointer of a view with overlapping blocks after MPI_SEEK_END. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
for implementation in ${MPI_IMPLEMENTATIONS:-mpich mpich5}; do
    compare_with_mpi "$implementation" "$implementation" --ranks 2 --kill-steps 15,40 --control-without-kills --command "$model"
done
exit $((failure_count > 0))
