#!/bin/bash
# MPI_Comm_get_info returns other hints after a restore. CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
compare_with_mpi run "${MPI:-openmpi}" --kill-count 1 --control-without-kills --command "$model"
exit $((failure_count > 0))
