#!/bin/bash
# One lookup or fstat of an input by cp fails with EIO.
# The job must roll back. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
for index in 0 1 2 3 4 5 6 7; do
    mkdir "$work_directory/index-$index"
    echo right > "$work_directory/index-$index/input"
    FAULT_INDEX=$index FAULT_PATTERN='^cp getattr /input$' run_on_fault_mount "$work_directory/index-$index" \
        "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 4s -- "$model" 'cp input result; true'
    variant=index-$index
    check_value "$job_status $(cat "$work_directory/index-$index/result" 2> /dev/null)" '0 right'
done
[ "$failure_count" = 0 ]
