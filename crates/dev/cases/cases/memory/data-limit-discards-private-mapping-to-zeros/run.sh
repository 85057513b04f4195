#!/bin/bash
# As large-private-mapping-discards-to-zeros, under a finite ulimit -d. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
ulimit -d 1000000000
case_directory=$case_directory/../../kernel-state/large-private-mapping-discards-to-zeros
compare_with_mpi modified mpich --ranks 1 --kill-steps 15 --control-without-kills --command "$model" modified
exit $((failure_count > 0))
