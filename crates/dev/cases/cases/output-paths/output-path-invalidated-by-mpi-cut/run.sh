#!/bin/bash
# Under images, a cut in an MPI call before the first checkpoint call ends the validity of an output path.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# Cuts in MPI calls begin 10 s after MPI_Init. CONTROL=1 shortens the initialization from about 14 s to 2 s.
iteration_count=1100; [ -z "${CONTROL:-}" ] || iteration_count=150
compare_runs open-append-file --kill-steps '' --command "$model" open $iteration_count
compare_runs path-used-later --kill-steps '' --command "$model" later $iteration_count
exit $((failure_count > 0))
