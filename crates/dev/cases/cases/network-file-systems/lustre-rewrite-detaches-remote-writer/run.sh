#!/bin/bash
# On Lustre, a process of another host holds a small file open while the job rewrites it, and must stay attached.
# Two FUSE mounts of one directory model two clients with host-local leases. CONTROL=1 holds the file on the job's client.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
source "$common_directory/fault_mount.sh"
cc -O1 -D_GNU_SOURCE "$case_directory/report_lustre_type.c" -o "$work_directory/report_lustre_type"
cd "$work_directory" || exit 2
trap 'umount --lazy "$work_directory"/{job,other}-client; rm -rf "$work_directory"' EXIT
mkdir server job-client other-client
for client in job-client other-client; do
    EMULATE_LAYOUTS=1 ./fault_file_system server $client &
    wait_until mountpoint -q $client
done
echo old > server/notes
if [ -n "${CONTROL:-}" ]; then exec 5>> job-client/notes; else exec 5>> other-client/notes; fi
variant=append status=0
(cd job-client && timeout 100 ../report_lustre_type "$respare" run --ranks 1 --failure-timeout 10s -- "$model" 'echo job > notes' \
    < /dev/null 5>&-) || status=$?
echo other >&5
exec 5>&-
check_value "$status $(xargs < server/notes)" '0 job other'
[ "$failure_count" = 0 ]
