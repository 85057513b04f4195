#!/bin/bash
# A drain that completes sends on more than 32 freed communicators never ends. No node is killed.
# CONTROL=1 uses 30 communicators instead of 40.
. "$(dirname "$0")/../../common/common.sh"
field_count=$([ -n "${CONTROL:-}" ] && echo 30 || echo 40)
compare_with_mpi run "${MPI:-openmpi}" --kill-count 0 --timeout 45 --command "$model" "$field_count"
exit $((failure_count > 0))
