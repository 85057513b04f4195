#!/bin/bash
# Under regions, a rank leaves the cut before its neighbor has copied a registered MPI window.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 adds a barrier after the checkpoint call.
synchronization=none; [ -z "${CONTROL:-}" ] || synchronization=barrier
options=(--job-option=--snapshot=regions --job-option=--ranks-per-node=2)
compare_runs shared-window --worker-index -1 "${options[@]}" --kill-steps 60,140 --command "$model" shared $synchronization
compare_runs accumulate --worker-index -1 "${options[@]}" --kill-steps 60,140 --command "$model" accumulate $synchronization
exit $((failure_count > 0))
