#!/bin/bash
# The soft limit on file sizes (64 MiB) is below the size of a node's state. CONTROL=1 sets no limit.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

run_model() {
    [ -n "${CONTROL:-}" ] || ulimit -S -f 65536
    timeout 50 "$@" "$model" 2> "$work_directory/stderr"
    echo "status $?"
}
compare_launchers file-size-limit run_model
tail -n 2 "$work_directory/stderr"
[ $failure_count = 0 ]
