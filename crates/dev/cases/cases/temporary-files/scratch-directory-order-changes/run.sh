#!/bin/bash
# A restore changes the readdir order of a scratch directory on tmpfs. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
memory_directory=$(mktemp -d /dev/shm/respare-case.XXXXXX)
trap 'rm -rf "$work_directory" "$memory_directory"' EXIT
SCRATCH_DIRECTORY=$memory_directory/scratch
compare_in_place listing --kill-steps 60 --control-without-kills --command "$model"
exit $((failure_count > 0))
