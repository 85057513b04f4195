#!/bin/bash
# The program reads a file that it has written and the job has published. The agent's removal of its lock of that name fails once
# with ESTALE. The later rename of that file must succeed. CONTROL=1 injects no fault. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2154,SC2034
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
directory=$work_directory/job variant=rename
mkdir "$directory"

# The kernel repeats an unlink once after ESTALE.
FAULT_PATTERN='^output unlink .*/markers/.*\.lock$' FAULT_ERRNO=116 FAULT_COUNT=${FAULT_COUNT:-2} FAULT_TRACE=$directory.trace \
    run_on_fault_mount "$directory" "$respare" run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 200ms -- "$model" \
    'echo right > restart' "test -e $directory/restart" 'echo done > marker' "test -e $directory/marker" 'cat restart > result; mv restart restart.old; true'
[ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
check_value "status=$job_status result=$(cat "$directory/result" 2> /dev/null)" 'status=0 result=right'
[ "$failure_count" = 0 ]
