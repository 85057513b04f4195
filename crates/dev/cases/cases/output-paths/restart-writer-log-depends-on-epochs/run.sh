#!/bin/bash
# A restart writer appends a line to a log by name. The log must equal that of a run without epochs. CONTROL=1 prints the line
# instead.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
compare_runs log --mpi mpich --ranks 1 --checkpoint-interval 100ms --kill-steps 20 --job-option=--snapshot=regions \
    --reference no-epochs --command "$model"
exit $((failure_count > 0))
