#!/bin/bash
# MPI_Comm_get_info follows a restore and MPI_Comm_set_info, with MPICH. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compare_with_mpi run mpich --kill-count 1 --control-without-kills --sort-stdout --command "$model"
exit $((failure_count > 0))
