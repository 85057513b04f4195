#!/bin/bash
# The program works in a subdirectory on a FUSE file system. Its node dies, and the kernel evicts the unused inodes of that mount
# before the restore, as it does under memory pressure. Nobody has changed the directory, so the job must recover.
# CONTROL=1 omits the eviction. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
cd "$work_directory" || exit 2
printf '%s\n' '0 chdir experiment' 'await 1' '0 sh cat input > result' > operations
event_log=$work_directory/events.jsonl
mkdir -p backing/experiment launch
echo first > backing/experiment/input
./fault_file_system "$PWD/backing" "$PWD/launch" &
server_pid=$!
wait_until mountpoint -q launch

(cd launch && exec timeout -k 5 100 "$respare" run --ranks 1 --spares 1 --events "$event_log" --failure-timeout 20s \
    --checkpoint-interval 500ms -- "$model" "$work_directory/operations" "$work_directory/release") < /dev/null > stdout 2> stderr &
job_pid=$!
wait_until grep -qs 'await 1' stdout
wait_until has_event_count "$event_log" epoch_saved 1
worker_pid=$(get_rank_node "$event_log" 0 pid)
mapfile -t other_pids < <(list_agent_pids "$event_log" | grep -vx "$worker_pid")
is_directory_unused() { [ -z "$(find /proc/[0-9]*/cwd -maxdepth 0 -lname "$work_directory/launch/experiment" 2> /dev/null)" ]; }
# The other nodes are paused, so that the restore follows the eviction.
kill -STOP "${other_pids[@]}"
kill -KILL -- "-$worker_pid"
wait_until is_directory_unused
# A remount evicts the unused inodes of this mount only.
[ -n "${CONTROL:-}" ] || mount -i -o remount launch || exit 2
kill -CONT "${other_pids[@]}"
echo > release
status=0
wait "$job_pid" || status=$?
kill "$server_pid"
wait "$server_pid" || true
actual="status=$status result=$(cat backing/experiment/result 2> /dev/null || true)"
echo "expected status=0 result=first; got $actual"
[ "$actual" != "status=0 result=first" ] || exit 0
tail -n 1 stderr
exit 1
