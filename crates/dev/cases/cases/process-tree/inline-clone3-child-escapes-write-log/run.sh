#!/bin/bash
# A child from an inline clone3, which nobody awaits, writes to an open output, and a node dies. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compare_with_mpi clone3 mpich --ranks 2 --kill-steps 55 --control-without-kills --command "$model"
exit $((failure_count > 0))
