#!/bin/bash
# One write of a rank fails, at once or in a later call, and the program ignores that. The job must write the
# file again. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
compile_c
[ -n "${CONTROL:-}" ] || export FAULT_PATTERN='^model write .*/result$'
declare -A error_numbers=([EIO]=5 [ENOSPC]=28 [ESTALE]=116 [EDQUOT]=122)

for variant in write-EIO write-ESTALE fsync-EIO fdatasync-ENOSPC close-EDQUOT fclose-EIO; do
    export FAULT_ERRNO=${error_numbers[${variant#*-}]}
    [[ $variant == write-* ]] || export DEFER_WRITE_ERRORS=1
    directory=$work_directory/$variant
    mkdir "$directory"
    run_on_fault_mount "$directory" "$respare" run --ranks 2 --failure-timeout 10s -- "$model" "${variant%-*}"
    actual="status=$job_status result=$(cat "$directory/result" || true)"
    echo "$variant: expected status=0 result=complete, got $actual"
    [ "$actual" = "status=0 result=complete" ] || { tail "$directory.stderr"; failure_count=1; }
done
[ "$failure_count" = 0 ]
