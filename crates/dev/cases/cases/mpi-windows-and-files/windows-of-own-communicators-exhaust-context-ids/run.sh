#!/bin/bash
# A single-threaded MPICH program keeps 900 shared windows, each from another communicator, and a worker dies. CONTROL=1 keeps 300.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
window_count=900
[ -z "${CONTROL:-}" ] || window_count=300
compare_with_mpi windows mpich --ranks 2 --kill-steps 5 --job-option=--ranks-per-node=2 --command "$model" "$window_count"
[ "$failure_count" = 0 ]
