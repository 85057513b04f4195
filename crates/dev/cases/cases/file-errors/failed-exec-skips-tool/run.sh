#!/bin/bash
# The file system returns EIO while the program starts a tool of its launch directory with `system`, whose status it ignores.
# The job must roll back. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
directory=$work_directory/job variant=exec
mkdir "$directory"
cp /bin/cp "$directory/combine"
echo right > "$directory/part"

# The errors last for one execve, before which the preloaded library opens the executable twice.
FAULT_PATTERN='^sh open /combine$' FAULT_COUNT=${FAULT_COUNT:-3} FAULT_TRACE=$directory.trace run_on_fault_mount "$directory" \
    "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 1s -- "$model" './combine part result; rm part'
[ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
grep combine "$directory.stderr" || true
check_value "status=$job_status files=$(cd "$directory" && echo *)" 'status=0 files=combine result'
[ "$failure_count" = 0 ]
