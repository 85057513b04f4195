#!/bin/bash
# A file that MPI-IO writes in /dev/shm is neither saved nor undone. CONTROL=1 puts it in the temporary directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
if ! is_control; then
    memory_directory=$(mktemp -d /dev/shm/respare-case.XXXXXX)
    trap 'rm -rf "$work_directory" "$memory_directory"' EXIT
    SCRATCH_DIRECTORY=$memory_directory/scratch
fi
compare_in_place counter --command "$model"
exit $((failure_count > 0))
