#!/bin/bash
# The program is on another shared file system than the launch directory. Two of three spares have lost that mount, and a worker dies.
# The third spare must get its rank. With CONTROL=1 only one spare has lost it. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
    IS_IN_NAMESPACES=1 exec timeout --signal=KILL 115 \
        unshare --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
fi
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
# Like a client of NFS or Lustre, this mount keeps the cached pages of a file that is opened again. Its triggers name process groups.
sed 's/config->use_ino = /&config->kernel_cache = /; s/getsid/getpgid/' \
    "$common_directory/fault_file_system.c" > "$work_directory/fault_file_system.c"
grep -q kernel_cache "$work_directory/fault_file_system.c" || exit 2
mount_script=$common_directory/fault_mount.sh
# shellcheck disable=SC1090
common_directory=$work_directory source "$mount_script"
mount_point=$work_directory/home
mkdir "$mount_point" "$work_directory/launch"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$mount_point/model"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until mountpoint -q "$mount_point"
cd "$work_directory" || exit 2

close_gate 30
(
    cd launch || exit 2
    status=0
    "$respare" run --ranks 2 --spares 3 --checkpoint-interval 500ms --unrecoverable-timeout 20s --events ../events.jsonl \
        -- "$mount_point/model" 0 || status=$?
    echo "$status" > ../status
) < /dev/null > stdout 2> stderr &
wait_until grep -q 'rank 1 step 28:' stdout
mapfile -t spare_pids < <(python3 -c '
import json
events = [json.loads(line) for line in open("events.jsonl") if line.endswith("\n")]
roles = {event["node"]: event["role"] for event in events if event["event"] == "role_assigned"}
pids = {event["node"]: event["pid"] for event in events if event["event"] == "node_started"}
print(*(pids[node] for node in sorted(pids) if roles.get(node, "spare") == "spare"), sep="\n")')
[ ${#spare_pids[@]} = 3 ] || exit 2
printf . > "fail-${spare_pids[0]}"
[ -n "${CONTROL:-}" ] || printf . > "fail-${spare_pids[1]}"
kill -KILL -- "-$(get_rank_node events.jsonl 1 pid)"
open_gates
until [ -s status ]; do sleep 0.1; done

echo "status $(cat status), $(wc -l < launch/sums.txt) of 60 steps"
grep '^respare' stderr | grep -v -e "outage has" -e resumes -e WARNING | tail -n 6 | cut -c 1-200
[ "$(cat status)" != 0 ] || [ "$(wc -l < launch/sums.txt)" != 60 ] || exit 0
echo "THE JOB HAS ENDED ALTHOUGH A SPARE CAN RUN THE PROGRAM"
exit 1
