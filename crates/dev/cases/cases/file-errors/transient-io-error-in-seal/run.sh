#!/bin/bash
# One write of a seal fails once with EIO. CONTROL=1 injects no error. Needs the permission to mount.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
for step in $(seq 20); do printf '0 put log wca 0 10 %d\nwait 20\n' "$step"; done > "$work_directory/operations"
export FAULT_COUNT=1 FAULT_TRACE=$work_directory/trace FAULT_PATTERN
[ "${CONTROL:-}" != 1 ] || FAULT_COUNT=0
FAULT_PATTERN='^output write .*/seal-time$'
directory=$(mktemp -d "$work_directory/launch.XXXX")
run_on_fault_mount "$directory" "$respare" run --ranks 2 --parity 1 --spares 1 --failure-timeout 5s \
    --checkpoint-interval 200ms -- "$model" "$work_directory/operations"
[ "$(grep -c ' FAILED$' "$FAULT_TRACE")" = "$FAULT_COUNT" ] || { echo "INVALID CASE: no call matches $FAULT_PATTERN"; exit 2; }
length=$(stat -c %s "$directory/log" 2> /dev/null || echo 0)
echo "$FAULT_PATTERN: status=$job_status length=$length, expected status=0 length=200"
[ "$job_status,$length" = 0,200 ] || { tail -n 1 "$directory.stderr"; failure_count=$((failure_count + 1)); }
[ "$failure_count" = 0 ]
