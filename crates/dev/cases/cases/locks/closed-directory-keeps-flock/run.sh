#!/bin/bash
# A rank releases its flock on a directory with close, and a rank of another node then locks it.
# CONTROL=1 calls LOCK_UN before close.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
for variant in nonblocking held; do
    compare_with_mpi "$variant" openmpi --kill-count 0 --timeout 20 --command "$model" "$variant"
done
exit $((failure_count > 0))
