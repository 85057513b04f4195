#!/bin/bash
# What MPI_Init prints on stdout must appear once, also after a restore. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
I_MPI_DEBUG=1 compare_with_mpi run intel --reference no-epochs --kill-count 1 --control-without-kills --sort-stdout \
    --command "$model"
[ "$failure_count" != 0 ] || exit 0
line_count=$(grep -c "MPI Library, Version" "$work_directory/run/protected.stdout") || exit 2
[ "$line_count" -gt 1 ] || exit 2
echo "WRONG count of MPI's start-up line: $line_count, expected 1"
exit 1
