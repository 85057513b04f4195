#!/bin/bash
# The disk stays full for --unrecoverable-timeout, so the job ends with status 1. --on-finish must start "also after an error".
# CONTROL=1 leaves the disk free, and the program exits with 1. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
    IS_IN_NAMESPACES=1 exec timeout --signal=KILL 115 \
        unshare --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
fi
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mount_point=$work_directory/shared
mkdir "$mount_point"
quota_error_number=122
FAULT_ERRNO=$quota_error_number FAULT_TRIGGERS=$work_directory \
    "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until mountpoint -q "$mount_point"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2

close_gate 30
(
    cd "$mount_point" || exit 2
    exec "$respare" run --ranks 2 --parity 1 --checkpoint-interval 500ms --unrecoverable-timeout 8s --events "$work_directory/events.jsonl" \
        --on-finish "echo \$RESPARE_EXIT_STATUS > $work_directory/finish-status" -- "$model" 1
) < /dev/null > stdout 2> stderr &
job_pid=$!
wait_until grep -q 'rank 1 step 28:' stdout
if [ -z "${CONTROL:-}" ]; then
    printf ' (write|create|mkdir|symlink) ' > pattern
    mv pattern fail-all
fi
open_gates
status=0
wait "$job_pid" || status=$?
[ "$status" = 1 ] || { cat stderr; exit 2; }
[ "$(cat finish-status 2> /dev/null)" != 1 ] || exit 0
grep -e on-finish -e 'job failed' stderr | cut -c 1-250
echo "--on-finish HAS NOT STARTED ON A FULL DISK"
exit 1
