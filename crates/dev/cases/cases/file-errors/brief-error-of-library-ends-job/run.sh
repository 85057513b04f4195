#!/bin/bash
# A library of the program is on another shared file system than the launch directory, as a site's modules are. That returns EIO for up to
# 5 s, and a worker dies meanwhile. The job must wait, and then recover. CONTROL=1 omits the errors. Needs root.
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
mount_point=$work_directory/modules
mkdir "$mount_point" "$work_directory/launch"
echo 'int get_version(void) { return 1; }' | cc -shared -fPIC -x c - -o "$mount_point/libsite.so"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model" \
    -L"$mount_point" -Wl,-rpath,"$mount_point",--no-as-needed -lsite
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until mountpoint -q "$mount_point"
cd "$work_directory" || exit 2

close_gate 30
(
    cd launch || exit 2
    status=0
    "$respare" run --ranks 2 --checkpoint-interval 500ms --events ../events.jsonl -- "$model" 0 || status=$?
    echo "$status" > ../status
) < /dev/null > stdout 2> stderr &
wait_until grep -q 'rank 1 step 28:' stdout
if [ -z "${CONTROL:-}" ]; then
    printf . > pattern
    mv pattern fail-all
fi
kill -KILL -- "-$(get_rank_node events.jsonl 1 pid)"
# A job that waits may have no event.
for _ in $(seq 100); do [ -s status ] || sleep 0.05; done
rm -f fail-all
open_gates
wait_until test -s status

echo "status $(cat status), $(wc -l < launch/sums.txt) of 60 steps"
[ "$(cat status)" != 0 ] || [ "$(wc -l < launch/sums.txt)" != 60 ] || exit 0
tail -n 6 stderr | cut -c 1-200
echo "A BRIEF ERROR OF A LIBRARY'S FILE SYSTEM HAS ENDED THE JOB"
exit 1
