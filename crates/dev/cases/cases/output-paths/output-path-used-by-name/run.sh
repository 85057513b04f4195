#!/bin/bash
# A path from respare_get_output_path stays valid while its name is used, and across cuts in MPI calls.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs interleaved --worker-index -1 --kill-steps 60 --command "$model" interleaved
compare_runs early --worker-index -1 --kill-steps 1 --command "$model" early
exit $((failure_count > 0))
