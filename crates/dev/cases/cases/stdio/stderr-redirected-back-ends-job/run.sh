#!/bin/bash
# With regions, a rank redirects its stderr to a log, and a step points it back at the original pipe. Later lines must not
# reach the log, also after a restore. CONTROL=1 keeps the redirection.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
compare_runs original-stderr --mpi mpich --ranks 2 --checkpoint-interval 100ms --job-option=--snapshot=regions --kill-steps 20,40 \
    --command "$model"
exit $((failure_count > 0))
