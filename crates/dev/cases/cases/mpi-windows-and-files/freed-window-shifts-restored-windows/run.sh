#!/bin/bash
# Only some ranks have freed an older window. With Intel MPI, the restored windows must still have equal indexes.
. "$(dirname "$0")/../../common/common.sh"
compare_with_mpi run "${MPI:-intel}" --ranks 4 --job-option=--ranks-per-node=2 --kill-count 1 --control-without-kills \
    --command "$model"
exit $((failure_count > 0))
