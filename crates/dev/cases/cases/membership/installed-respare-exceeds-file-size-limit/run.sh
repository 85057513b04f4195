#!/bin/bash
# respare is installed on a network file system, and the job has a soft `ulimit -f` of 32 MiB, which none of its files reaches.
# The job must succeed. CONTROL=1 has the same limit, with respare on a local disk. Needs root.
# shellcheck disable=SC1091,SC2154
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
    IS_IN_NAMESPACES=1 exec timeout --signal=KILL 115 \
        unshare --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
fi
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mount_point=$work_directory/installation
mkdir "$mount_point" "$work_directory/launch"
"$work_directory/fault_file_system" "$build_directory" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point" && rm -rf "$work_directory" || true' EXIT
wait_until mountpoint -q "$mount_point"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory/launch" || exit 2
[ -n "${CONTROL:-}" ] || respare=$mount_point/respare

status=0
(ulimit -S -f 32768 && exec "$respare" run --ranks 2 --parity 1 -- "$model" 0) < /dev/null > ../stdout || status=$?
echo "expected status 0, 120 lines; got status $status, $(wc -l < ../stdout) lines"
[ "$status" != 153 ] || echo "SIGXFSZ HAS KILLED THE COPY OF RESPARE INTO RAM"
[ "$status" = 0 ] || exit 1
