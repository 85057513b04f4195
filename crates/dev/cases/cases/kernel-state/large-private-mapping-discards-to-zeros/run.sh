#!/bin/bash
# After a restore, a program discards 20 MiB of modified pages in a private mapping of a removed file. They must show the file
# again. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
compare_with_mpi modified mpich --ranks 1 --kill-steps 15 --control-without-kills --command "$model" modified
exit $((failure_count > 0))
