#!/bin/bash
# respare is installed on the job's shared file system, which returns EIO for a few seconds. The job must wait for the end of that
# outage. CONTROL=1 has the same outage, with respare on a local disk. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
    IS_IN_NAMESPACES=1 exec timeout --signal=KILL 115 \
        unshare --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
fi
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
# Like a client of NFS or Lustre, this mount keeps the cached pages of a file that is opened again.
sed 's/config->use_ino = /&config->kernel_cache = /' "$common_directory/fault_file_system.c" > "$work_directory/fault_file_system.c"
grep -q kernel_cache "$work_directory/fault_file_system.c" || exit 2
mount_script=$common_directory/fault_mount.sh
# shellcheck disable=SC1090
common_directory=$work_directory source "$mount_script"
mount_point=$work_directory/shared
mkdir -p "$mount_point"/{bin,launch}
install "$respare" "$mount_point/bin"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until mountpoint -q "$mount_point"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2
[ -n "${CONTROL:-}" ] || respare=$mount_point/bin/respare

close_gate 30
(
    cd "$mount_point/launch" || exit 2
    status=0
    "$respare" run --ranks 2 --parity 1 --checkpoint-interval 500ms --events "$work_directory/events.jsonl" -- "$model" 0 || status=$?
    echo "$status" > "$work_directory/status"
) < /dev/null > stdout 2> stderr &
wait_until grep -q 'rank 1 step 28:' stdout
printf . > pattern
mv pattern fail-all
# An agent that has died reports nothing.
for _ in $(seq 160); do [ -s status ] || sleep 0.05; done
rm fail-all
open_gates
wait_until test -s status

echo "status $(cat status), $(wc -l < "$mount_point/launch/sums.txt") of 60 steps"
[ "$(cat status)" != 0 ] || [ "$(wc -l < "$mount_point/launch/sums.txt")" != 60 ] || exit 0
tail -n 3 stderr | cut -c 1-200
echo "AN OUTAGE OF THE INSTALLATION'S FILE SYSTEM HAS ENDED THE JOB"
exit 1
