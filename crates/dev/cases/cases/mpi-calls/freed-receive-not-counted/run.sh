#!/bin/bash
# Under regions, a completed receive that the program frees is reported as a message in flight.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 releases the completed request with MPI_Wait.
release_call=free; [ -z "${CONTROL:-}" ] || release_call="wait"
compare_runs get-status-and-free --kill-steps '' --job-option=--snapshot=regions --command "$model" $release_call
exit $((failure_count > 0))
