#!/bin/bash
# A fast rank's shared UPDATE folds the shared CREATE of the previous step before a slow rank has written it.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 adds a barrier to every step.
synchronization=none; [ -z "${CONTROL:-}" ] || synchronization=barrier
compare_runs create-then-update --kill-steps '' --command "$model" $synchronization
exit $((failure_count > 0))
